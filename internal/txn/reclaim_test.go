package txn

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

// declineSwitch seals a handoff, and consumes it on the same node after the call of afterSeal.
func (f *fixture) declineSwitch(afterSeal func()) (importStepCount int) {
	for _, chunk := range f.manager.Freeze() {
		f.logChunk(chunk)
	}
	successor := f.manager.NewSuccessor()
	f.RunPending()
	afterSeal()
	f.manager.Close()
	f.manager, f.PeerCalls = successor, nil
	f.Term++
	handoff := f.Partition.Handoff.GetSealedChunks()
	f.ApplyCommand(nil)
	for isComplete := false; !isComplete; importStepCount++ {
		isComplete = successor.ImportStep(handoff)
	}
	successor.Start(f, handoff)
	f.RunPending()
	return importStepCount
}

func TestDeclinedSwitchKeepsLocksWithoutImport(t *testing.T) {
	f := newFixture(t)
	var holders []*testTransaction
	for index := range 20 {
		holder := f.begin()
		holder.putRow(fmt.Sprint("key", index), "held")
		holders = append(holders, holder)
	}
	preparer, waiter := f.begin(), f.begin()
	timestamp := preparer.prepare(newPut("prepared", "new"))
	f.requireWaiting(waiter.readKey("key0"))
	f.requireWaiting(f.send(newRead("prepared", 0, 0)))

	require.Equal(t, 1, f.declineSwitch(func() {}), "import steps")

	heldRead, preparedRead := f.requireWaiting(waiter.readKey("key0")), f.requireWaiting(f.begin().readKey("prepared"))
	for _, holder := range holders {
		f.requireState(holder.commit(), committed)
	}
	f.requireResult(heldRead, "held")
	preparer.finishCommitted(timestamp)
	f.requireResult(preparedRead, "new")
	f.startTerm() // It requires that the memory returns to 0.
}

func TestDeclinedSwitchImportsTransactionThatChangedAfterSeal(t *testing.T) {
	f := newFixture(t)
	holder := f.begin()
	holder.putRow("key", "held")
	f.declineSwitch(func() { f.manager.removeTransaction(f.manager.transactionsByID[api.TransactionID(holder.header.Id)]) })
	f.requireState(holder.commit(), committed)
	f.requireValue("key", "held")
}
