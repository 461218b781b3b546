package txn

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
)

// Steps in turn would make every commit outlast service.AbandonedDelay, and be aborted in every attempt.
func TestOldestLargeCommitGetsAllStepsOfItsLoop(t *testing.T) {
	f := newStepFixture(t)
	var transactions []*testTransaction
	for index := range 3 {
		increments := newIncrements()
		for _, increment := range increments {
			increment.Key = fmt.Append(increment.Key, "/", index)
		}
		transactions = append(transactions, f.begin())
		transactions[index].submitCommit([]uint64{1}, increments...)
	}
	oldest := transactions[0].getTransaction()
	f.runTurnsUntil(func() bool { return oldest.state != stateOpen })
	require.Equal(t, stateOpen, transactions[2].getTransaction().state)
	require.Zero(t, transactions[2].getTransaction().commit.large.evaluatedCount)
	f.runTurnsUntil(func() bool {
		return f.manager.transactionsByID[api.TransactionID(transactions[2].header.Id)].state != stateOpen
	})
}

func TestResentLargeCommitWithOtherTimeoutKeepsItsProgress(t *testing.T) {
	f := newStepFixture(t)
	txn := f.begin()
	request := proto.CloneOf(txn.startPayroll(1).GetRequest())
	expected := txn.getTransaction().commit.large
	request.GetCommit().Header.RerunTimeoutMs++
	resent := f.submit(request)
	f.runTurnsUntil(func() bool { return txn.getTransaction().call == Call(resent) })
	require.Same(t, expected, txn.getTransaction().commit.large)
}
