package txn

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

func TestRowLoadOfOldestLargeCommitIsNotDelayedByYoungerOnes(t *testing.T) {
	countCallbacks := func(commitCount int) (callbackCount int) {
		f := newFixture(t)
		f.resources.Settings.StepBytes = 64 * operationBytes
		var transactions []*transaction
		for commitIndex := range commitCount {
			var increments []*api.Mutation
			for index := range 8192 {
				increments = append(increments, newAdd(fmt.Sprint(commitIndex, "/", index), 1))
			}
			txn := f.begin()
			txn.submitCommit([]uint64{1}, increments...)
			transactions = append(transactions, txn.getTransaction())
		}
		// The jobs stay in f.Pending until every commit has started its load.
		for transactions[commitCount-1].commit.addedRows == nil {
			f.resources.Loop.RunTurn()
		}
		for ; !transactions[0].commit.addedRows.IsComplete(); f.resources.Loop.RunTurn() {
			for ; len(f.Pending) > 0; f.Pending = f.Pending[1:] {
				f.Pending[0]()
				callbackCount++
			}
		}
		return callbackCount
	}
	require.Less(t, countCallbacks(4), 2*countCallbacks(1), "background jobs until the oldest commit has its rows")
}
