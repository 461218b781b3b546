package resolver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/txn/lease"
	"github.com/handoffdb/handoffdb/internal/txn/service"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

// fixture is a Service with one prepared transaction, of which it is the Owner.
type fixture struct {
	*servicetest.Replica
	resolver *Service
	record   *Record
	// outcome is the logged one, or nil.
	outcome *api.Outcome
}

func newFixture(t *testing.T, coordinatorID uint64) *fixture {
	f := &fixture{Replica: servicetest.NewReplica(t)}
	f.resolver = NewService(f.NewLeadership(), f, f, f, &Limits{})
	f.record = &Record{ID: api.NewTransactionID(1, 1, coordinatorID), Owner: f, Participants: []uint64{1, 2}}
	f.ApplyCommand(&logpb.Command{Body: &logpb.Command_Prepare{Prepare: &logpb.TransactionRecord{Id: f.record.ID[:], Participants: f.record.Participants}}})
	return f
}

func (f *fixture) IsRecordProposed() bool                     { return false }
func (f *fixture) IsPrepared() bool                           { return f.outcome == nil }
func (f *fixture) IsAwaited() bool                            { return false }
func (f *fixture) ResumeSnapshotWaiters()                     {}
func (f *fixture) ListPrepared() []*Record                    { return []*Record{f.record} }
func (f *fixture) HasLostLease(*Record) bool                  { return false }
func (f *fixture) GetLeaseKey() lease.Key                     { return lease.Key{} }
func (f *fixture) FindPrepared(api.TransactionID) *Record     { return f.record }
func (f *fixture) LogOutcome(_ *Record, outcome *api.Outcome) { f.outcome = outcome }
func (f *fixture) ForceOutcomeOnLoop(api.TransactionID)       {}

func newVote(timestamp int64, participants ...uint64) *api.Response {
	return &api.Response{Outcome: &api.Outcome{State: api.TransactionState_TRANSACTION_STATE_PREPARED, Timestamp: timestamp, Participants: participants}}
}

func TestCoordinatorAwaitsParticipantThatOnlyAnotherRecordLists(t *testing.T) {
	f := newFixture(t, 1)
	f.resolver.ResolvePrepared(f.record, false)
	f.AnswerPeerCalls(newVote(20, 1, 2, 3))
	require.Nil(t, f.outcome)
	require.EqualValues(t, 3, f.PeerCalls[0].PartitionID)
	f.AnswerPeerCalls(newVote(10, 1, 2, 3))
	require.True(t, f.outcome.IsCommitted())
	require.EqualValues(t, 20, f.outcome.Timestamp)
	require.Equal(t, []uint64{1, 2, 3}, f.outcome.Participants)
}

func TestReportedAbortNeedsRecordOfAnotherPartition(t *testing.T) {
	f := newFixture(t, 2)
	aborted := api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_ROLLBACK)
	f.resolver.RecordAbortReport(f.record, aborted)
	require.Nil(t, f.outcome)
	f.AnswerPeerCalls(&api.Response{Outcome: aborted})
	require.Same(t, aborted, f.outcome)
}

func TestParticipantAbortsIfCommitOmitsIt(t *testing.T) {
	f := newFixture(t, 2)
	f.resolver.ResolvePrepared(f.record, false)
	f.AnswerPeerCalls(&api.Response{Outcome: &api.Outcome{State: api.TransactionState_TRANSACTION_STATE_COMMITTED, Participants: []uint64{2, 3}}})
	require.Equal(t, api.TransactionState_TRANSACTION_STATE_ABORTED, f.outcome.GetState())
}

func TestSilentParticipantBlocksReadsUntilItAnswersProbe(t *testing.T) {
	f := newFixture(t, 1)
	f.resolver.ResolvePrepared(f.record, true)
	f.PeerCalls = nil
	f.resolver.SweepPrepared(f.ListPrepared())
	f.Now += OutageDelay - service.RetryInterval
	f.Environment.Loop.RunTurn()
	read := &servicetest.Call{}
	require.False(t, f.resolver.RefuseIfBlocked(read, f.record))
	f.Now += service.RetryInterval
	f.Environment.Loop.RunTurn()
	require.True(t, f.resolver.RefuseIfBlocked(read, f.record))
	require.True(t, read.Response.Error.ParticipantUnavailable)
	f.AnswerPeerCalls(&api.Response{})
	require.False(t, f.resolver.RefuseIfBlocked(&servicetest.Call{}, f.record))
}
