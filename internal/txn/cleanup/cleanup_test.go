package cleanup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

type noProposals struct{}

func (noProposals) IsPinPending(uint64) bool { return false }
func (noProposals) MayHavePin() bool         { return false }
func (noProposals) MayWriteKey([]byte) bool  { return false }

func TestTimerExpiresPinUnlessClosed(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		replica := servicetest.NewReplica(t)
		cleaner := NewService(replica.NewLeadership(), noProposals{}, func() {}, &Registry{})
		replica.ApplyCommand(&logpb.Command{Body: &logpb.Command_Pin{Pin: &api.Pin{SnapshotId: 1, TimeoutMs: 500}}})
		cleaner.SchedulePinCheck()
		if isClosed {
			cleaner.Close()
		}
		replica.Now += 500 * time.Millisecond
		replica.Environment.Loop.RunTurn()
		replica.RunPending()
		require.Equal(t, isClosed, replica.Partition.History.GetPin(1) != nil)
	}
}

func TestBacklogOfIntentsDelaysSpill(t *testing.T) {
	replica := servicetest.NewReplica(t)
	for index := range minBacklogOwnerCount {
		id := api.NewTransactionID(1, uint64(index), 1)
		replica.ApplyCommand(&logpb.Command{Body: &logpb.Command_Spill{Spill: &logpb.TransactionRecord{Id: id[:], Writes: []*api.Mutation{{Key: []byte("a")}}}}})
		replica.ApplyCommand(&logpb.Command{Body: &logpb.Command_Commit{Commit: &logpb.TransactionRecord{Id: id[:]}}})
	}
	cleaner, isScheduled := NewService(replica.NewLeadership(), noProposals{}, func() {}, &Registry{}), false
	cleaner.PaceSpill(1, true, func() bool { return true }, func() { isScheduled = true })
	require.False(t, isScheduled)
	cleaner.StartCleanup()
	replica.RunPending()
	require.True(t, isScheduled)
	require.False(t, replica.Partition.Intents.HasUnresolved())
}
