package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

func TestStatementAmongManyWaitingScansLocksInSteps(t *testing.T) {
	const scanCount, keyCount = 1000, 1000
	f := newLargeRowFixture(t, 0)
	f.resources.Settings.StepBytes = 1 << 20
	holder := f.begin()
	holder.putRow(formatRowKey(0), "1")
	for range scanCount {
		f.requireWaiting(f.begin().execute(&api.Statement{Range: &api.RangeRead{Start: []byte("row")}}))
	}
	holder.header.Sequence++
	statement := &api.Statement{Header: holder.header}
	for index := range keyCount {
		statement.Keys = append(statement.Keys, &api.KeyRead{Key: []byte(formatRowKey(1 + index)), ForUpdate: true})
	}
	call := f.requireWaiting(f.submit(&api.Request{Body: &api.Request_Statement{Statement: statement}}))
	require.Less(t, f.manager.locks.GetVisitedWaiterCount(), scanCount*keyCount/4)
	for f.resources.Loop.GetBacklog() > 0 {
		f.resources.Loop.RunTurn()
	}
	f.requireResult(call, "")
}
