package retention

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/txn/purge"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

type oldestUnfinishedTime int64

func (t oldestUnfinishedTime) GetOldestUnfinishedTime() int64 { return int64(t) }

func TestExpiredCommitIsPurgedOnlyIfNothingNeedsIt(t *testing.T) {
	const expiryTimestamp = 1000
	for name, testCase := range map[string]struct {
		// The partitions after lastResolvedID are silent.
		lastResolvedID uint64
		unfinishedTime oldestUnfinishedTime
		isKept         bool
	}{
		"resolved":                  {2, math.MaxInt64, false},
		"silent participant":        {1, math.MaxInt64, true},
		"earlier unfinished record": {2, 5, true},
	} {
		t.Run(name, func(t *testing.T) {
			replica, id := servicetest.NewReplica(t), api.NewTransactionID(10, 1, 1)
			outcome := &api.Outcome{State: api.TransactionState_TRANSACTION_STATE_COMMITTED, Timestamp: 20, Participants: []uint64{1, 2}}
			replica.ApplyCommand(&logpb.Command{Body: &logpb.Command_Prepare{Prepare: &logpb.TransactionRecord{Id: id[:]}}})
			replica.ApplyCommand(&logpb.Command{Body: &logpb.Command_Finish{Finish: &api.Finish{TransactionId: id[:], Outcome: outcome}}})
			replica.Partition.State.ExpiryTimestamp = expiryTimestamp
			summary := purge.DecodeSummary(&peerpb.PurgeSummary{MaxExpiryTimestamp: expiryTimestamp, ResolvedBefore: expiryTimestamp, RunLengths: []uint64{1, testCase.lastResolvedID}})

			NewService(replica.NewLeadership(), testCase.unfinishedTime, func() *purge.Summary { return summary }).Tick(true)
			for range 2 {
				replica.Environment.Loop.RunTurn()
				replica.RunPending()
			}
			require.Equal(t, testCase.isKept, replica.Partition.Outcomes.Get(id).IsCommitted())
			require.EqualValues(t, expiryTimestamp, replica.Partition.State.Clock)
		})
	}
}
