package proposal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/partition/admission"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

const testBusyCount = 3

// testQueue is the only queue of a loop with a manual clock.
type testQueue struct {
	Queue
	now     time.Duration
	isWoken bool
}

func newTestQueue() *testQueue { return addTestQueue(&BatcherGroup{}) }

func addTestQueue(group *BatcherGroup) *testQueue {
	q := &testQueue{}
	loop := eventloop.New(func() time.Duration { return q.now }, func() {})
	q.Queue = group.NewBatcher(loop, admission.NewWindow(loop, &metrics.Counters{}, 64, 1), testBusyCount).NewQueue(func() { q.isWoken = true })
	return q
}

func (q *testQueue) completeBatch(t *testing.T) {
	q.AddCommand(&logpb.Command{}, nil)
	q.submitDueBatch(t, 0)
	q.PopProposal()
}

func (q *testQueue) tickAfter(delay time.Duration) {
	q.now += delay
	q.batcher.loop.RunTurn()
	q.batcher.Tick()
}

func (q *testQueue) addCommittedOutcome() {
	finish := &api.Finish{Outcome: &api.Outcome{State: api.TransactionState_TRANSACTION_STATE_COMMITTED}}
	q.AddCommand(&logpb.Command{Body: &logpb.Command_Finish{Finish: finish}}, nil)
}

func (q *testQueue) submitDueBatch(t *testing.T, unappliedBytes int) (entryCount int) {
	require.True(t, q.IsBatchDue(false))
	require.NoError(t, q.SubmitBatch(unappliedBytes, func(entries []raftlog.Entry) { entryCount = len(entries) }))
	return entryCount
}

func TestBusyLoopDelaysBatchUntilTimeout(t *testing.T) {
	q := newTestQueue()
	for range testBusyCount - 1 {
		q.AddCommand(&logpb.Command{}, nil)
		q.submitDueBatch(t, 0)
	}
	q.AddCommand(&logpb.Command{}, nil)
	require.False(t, q.IsBatchDue(false))
	require.True(t, q.IsBatchDue(true))

	q.now, q.isWoken = maxBatchDelay, false
	q.batcher.loop.RunTurn()
	require.True(t, q.isWoken)
	require.True(t, q.IsBatchDue(false))
}

func TestCommittedOutcomeWaitsAtMostUntilNextTick(t *testing.T) {
	q := newTestQueue()
	q.completeBatch(t)
	q.tickAfter(maxDeferringBatchInterval)
	q.addCommittedOutcome()
	require.False(t, q.IsBatchDue(false))
	q.batcher.Tick()
	require.True(t, q.IsBatchDue(false))
}

func TestCommittedOutcomeDoesNotWaitOnQuietNode(t *testing.T) {
	q := newTestQueue()
	q.completeBatch(t)
	q.tickAfter(2 * maxDeferringBatchInterval)
	q.addCommittedOutcome()
	require.True(t, q.IsBatchDue(false))
}

func TestCommittedOutcomeJoinsBatchOfAnotherLoop(t *testing.T) {
	group := &BatcherGroup{}
	q, other := addTestQueue(group), addTestQueue(group)
	other.completeBatch(t)
	q.tickAfter(maxDeferringBatchInterval)
	q.addCommittedOutcome()
	require.False(t, q.IsBatchDue(false))
	q.isWoken = false
	other.completeBatch(t)
	q.batcher.loop.RunTurn()
	require.True(t, q.isWoken)
	require.True(t, q.IsBatchDue(false))
}

func TestBatchEndsAtLimitOfUnappliedBytes(t *testing.T) {
	q := newTestQueue()
	for range 3 {
		q.AddEntry(raftlog.Entry{Data: make([]byte, 10)}, nil)
	}
	require.Equal(t, 2, q.submitDueBatch(t, maxUnappliedBytes-11))
	require.Equal(t, 1, q.GetUnsubmittedCount())
}

func TestHandoffChunkDoesNotOverwriteUnsubmittedOne(t *testing.T) {
	q := newTestQueue()
	q.AddHandoffChunk(&logpb.HandoffChunk{Contexts: []byte("first")})
	other := q.batcher.NewQueue(func() {})
	other.AddHandoffChunk(&logpb.HandoffChunk{Contexts: []byte("other")})
	require.Contains(t, string(q.unsubmitted[0].Data), "first")
}

func TestCommittedOutcomeJoinsOnlyBatchToSameVoters(t *testing.T) {
	group := &BatcherGroup{}
	q, other := addTestQueue(group), addTestQueue(group)
	q.SetVoters([]uint64{1, 2, 3})
	other.completeBatch(t)
	q.tickAfter(maxDeferringBatchInterval)
	q.addCommittedOutcome()

	other.SetVoters([]uint64{1, 4, 5})
	other.completeBatch(t)
	q.batcher.loop.RunTurn()
	require.False(t, q.IsBatchDue(false), "after a batch to other voters")

	other.SetVoters([]uint64{3, 1, 2})
	other.completeBatch(t)
	q.batcher.loop.RunTurn()
	require.True(t, q.IsBatchDue(false), "after a batch to the same voters")
}

func TestOnlyLoneProposalIsDeferred(t *testing.T) {
	q := newTestQueue()
	q.completeBatch(t)
	q.tickAfter(maxDeferringBatchInterval)
	q.AddCommand(&logpb.Command{}, nil)
	require.True(t, q.DeferProposal())
	require.False(t, q.IsBatchDue(false))

	q.AddCommand(&logpb.Command{}, nil)
	require.False(t, q.DeferProposal())
	require.Equal(t, 2, q.submitDueBatch(t, 0))
}
