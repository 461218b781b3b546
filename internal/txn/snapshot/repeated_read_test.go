package snapshot

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

// waitingCall gets the memory for its result only after its first request for it.
type waitingCall struct {
	servicetest.Call
	retry func()
}

func (c *waitingCall) ReserveResult(_ int, retry func()) (isGranted bool) {
	if isGranted = c.retry != nil; !isGranted {
		c.retry = retry
	}
	return isGranted
}

func TestReadAfterWaitForMemoryWalksUndoRecordsOutsideLoop(t *testing.T) {
	const stepBytes, creditCount = 64 << 10, 20_000
	f := newFixture(t)
	f.Environment.Settings.StepBytes = stepBytes
	value := "1" + strings.Repeat("x", api.LargeMessageBytes)
	f.commitValue(value)
	f.sendRequest(newPin(1))
	// While a transaction is prepared, any later undo record may be that of an earlier Add.
	prepared := f.newRecord("")
	prepared.Writes[0].Key = []byte("b")
	f.ApplyCommand(&logpb.Command{Body: &logpb.Command_Prepare{Prepare: prepared}})
	timestamp := f.Partition.State.Clock
	call := &waitingCall{Call: servicetest.Call{Request: newRead(timestamp), ArrivalTime: f.Now}}
	call.Request.RangeGeneration = 1
	f.snapshots.HandleCall(call)
	f.RunPending()
	require.False(t, call.IsAnswered)
	for range creditCount {
		credit := f.newRecord("")
		credit.Writes[0].Kind, credit.Writes[0].Delta = api.MutationKind_MUTATION_KIND_ADD, 1
		f.ApplyCommand(&logpb.Command{Body: &logpb.Command_Commit{Commit: credit}})
	}

	meter := f.Store.StartMeter()
	call.retry()
	require.LessOrEqual(t, meter.GetBytes(), 3*stepBytes, "bytes read on the loop")
	f.RunPending()
	require.Equal(t, value, getValue(call.Response))
}
