package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/resolver"
	"github.com/handoffdb/handoffdb/internal/txn/service"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

// prepareWide prepares the transaction on partitionCount partitions, and returns their common vote.
func (t *testTransaction) prepareWide(partitionCount uint64) *api.Response {
	t.LastPartitionID = partitionCount
	var participants []uint64
	for index := range partitionCount {
		participants = append(participants, index+1)
	}
	return &api.Response{Outcome: t.requireState(t.sendCommit(participants, []*api.Mutation{newAdd("a", 1)}), prepared)}
}

// takeStatusQueries removes all peer calls, and returns the status queries among them.
func (f *fixture) takeStatusQueries() (queries []servicetest.PeerCall) {
	for _, call := range f.PeerCalls {
		if call.Request.GetStatus() != nil {
			queries = append(queries, call)
		}
	}
	f.PeerCalls = nil
	return queries
}

// answerStatusQueries gives response to all status queries, including those that the answers cause.
func (f *fixture) answerStatusQueries(response *api.Response) (queryCount, maxBatchCount int) {
	for queries := f.takeStatusQueries(); len(queries) > 0; queries = f.takeStatusQueries() {
		queryCount, maxBatchCount = queryCount+len(queries), max(maxBatchCount, len(queries))
		for _, query := range queries {
			query.Answered(response)
		}
	}
	f.RunPending()
	return queryCount, maxBatchCount
}

func TestWideRoundLimitsUnansweredQueries(t *testing.T) {
	f := newFixture(t)
	txn := f.begin()
	vote := txn.prepareWide(api.MaxParticipants)
	forcedOutcome := txn.forceOutcome()
	queryCount, maxBatchCount := f.answerStatusQueries(vote)
	require.Equal(t, api.MaxParticipants-1, queryCount)
	require.LessOrEqual(t, maxBatchCount, 64)
	require.Len(t, f.requireState(forcedOutcome, committed).Participants, api.MaxParticipants)
}

func TestRepeatedWideRoundQueriesVotersLast(t *testing.T) {
	const partitionCount = 200
	f := newFixture(t)
	txn := f.begin()
	vote := txn.prepareWide(partitionCount)
	forcedOutcome := txn.forceOutcome()
	f.PeerCalls[0].Answered(&api.Response{Outcome: &api.Outcome{}})
	f.PeerCalls = f.PeerCalls[1:]
	f.answerStatusQueries(vote)

	f.advanceTime(2 * service.RetryInterval)
	require.LessOrEqual(t, len(f.PeerCalls), 2, "a query and a probe of the undecided participant")
	queries := f.takeStatusQueries()
	require.Len(t, queries, 1)
	queries[0].Answered(vote)
	f.RunPending()
	f.requireWaiting(forcedOutcome)
	queryCount, _ := f.answerStatusQueries(vote)
	require.Equal(t, partitionCount-2, queryCount)
	f.requireState(forcedOutcome, committed)
}

func TestWideRoundQueriesAllParticipantsDuringOutage(t *testing.T) {
	const partitionCount = 200
	f := newFixture(t)
	txn := f.begin()
	txn.prepareWide(partitionCount)
	forcedOutcome := txn.forceOutcome()
	f.advanceTime(resolver.OutageDelay + service.SweepInterval)
	f.PeerCalls = nil
	f.advanceTime(service.SweepInterval)
	queries := f.takeStatusQueries()
	require.Len(t, queries, partitionCount-1)
	queries[len(queries)-1].Answered(&api.Response{Outcome: api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_SETTLED)})
	f.RunPending()
	f.requireState(forcedOutcome, aborted)
}

func TestSweepsLimitRoundsOfWideParticipants(t *testing.T) {
	const transactionCount = 300
	f := newFixture(t)
	for range transactionCount {
		f.beginWithRemoteCoordinator().prepareWide(8)
	}
	outcome, totalCount := &api.Response{Outcome: api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_SETTLED)}, 0
	for range 8 {
		f.advanceTime(service.SweepInterval)
		queryCount, _ := f.answerStatusQueries(outcome)
		require.LessOrEqual(t, queryCount, 64)
		totalCount += queryCount
	}
	require.Equal(t, transactionCount, totalCount)
	require.Zero(t, f.manager.GetOpenCount())
}
