package txn

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
)

// Steps in turn would make every commit outlast abandonedDelay, and be settled in every attempt.
func TestOldestLargeCommitGetsAllStepsOfItsLoop(t *testing.T) {
	f := newStepFixture(t)
	var transactions []*transaction
	for index := range 3 {
		credits := newCredits()
		for _, credit := range credits {
			credit.Key = fmt.Append(credit.Key, "/", index)
		}
		transactions = append(transactions, f.begin())
		transactions[index].submitCommit([]uint64{1}, credits...)
	}
	oldest := transactions[0].getContext()
	f.runTurnsUntil(func() bool { return oldest.state != stateOpen })
	require.Equal(t, stateOpen, transactions[2].getContext().state)
	require.Zero(t, transactions[2].getContext().largeCommit.evaluatedCount)
	f.runTurnsUntil(func() bool {
		return f.manager.contextsByID[api.TransactionID(transactions[2].header.Id)].state != stateOpen
	})
}

func TestResentLargeCommitWithOtherTimeoutKeepsItsProgress(t *testing.T) {
	f := newStepFixture(t)
	txn := f.begin()
	request := proto.CloneOf(txn.startPayroll(1).GetRequest())
	expected := txn.getContext().largeCommit
	request.GetCommit().Header.RerunTimeoutMs++
	resent := f.submit(request)
	f.runTurnsUntil(func() bool { return txn.getContext().call == Call(resent) })
	require.Same(t, expected, txn.getContext().largeCommit)
}
