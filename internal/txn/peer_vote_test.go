package txn

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

// peerTimestamp is later than any timestamp of the fixture's own.
const peerTimestamp = 2 * servicetest.StartTime

// submitContendedCommit proposes a prepare record of key "a" while waiter is queued for it.
func (f *fixture) submitContendedCommit() (holder *testTransaction, waiter *servicetest.Call) {
	holder = f.begin()
	holder.putRow("a", "1")
	waiter = f.begin().execute(&api.Statement{Keys: []*api.KeyRead{{Key: []byte("a"), ForUpdate: true}}})
	holder.submitCommit([]uint64{1, 2})
	return holder, waiter
}

func newVote(state api.TransactionState, participants ...uint64) *api.Response {
	return &api.Response{Outcome: &api.Outcome{State: state, Timestamp: peerTimestamp, Participants: participants}}
}

func TestPeerVoteCommitsWithoutFinish(t *testing.T) {
	for name, isPeerFirst := range map[string]bool{"peer prepares first": true, "peer prepares last": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			holder, waiter := f.submitContendedCommit()
			if len(f.PeerCalls) != 1 || f.ExpediteCount != 1 {
				t.Fatalf("the commit made %d calls and expedited %d batches, expected 1 and 1", len(f.PeerCalls), f.ExpediteCount)
			}
			if isPeerFirst {
				f.PeerCalls[0].Answered(newVote(prepared, 2, 1))
				f.requireWaiting(waiter)
				f.RunPending()
			} else {
				f.RunPending()
				f.requireWaiting(waiter)
				f.AnswerPeerCalls(newVote(prepared, 2, 1))
			}
			f.requireResult(waiter, "1")
			if actual := f.requireState(holder.forceOutcome(), committed).Timestamp; actual != peerTimestamp {
				t.Errorf("commit timestamp is %d, expected %d", actual, peerTimestamp)
			}
		})
	}
}

func TestInconclusivePeerVoteKeepsLocks(t *testing.T) {
	for name, vote := range map[string]*api.Response{
		"no record":             {Outcome: &api.Outcome{}},
		"refusal":               newVote(aborted, 1, 2),
		"split":                 newVote(prepared, 1, 2, 3),
		"different participant": newVote(prepared, 2, 3),
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			_, waiter := f.submitContendedCommit()
			f.AnswerPeerCalls(vote)
			f.requireWaiting(waiter)
		})
	}
}

func TestUncontendedCommitCallsNoPartition(t *testing.T) {
	f := newFixture(t)
	f.begin().prepare(newPut("a", "1"))
	if len(f.PeerCalls)+f.ExpediteCount != 0 {
		t.Errorf("the commit made %d calls and expedited %d batches, expected none", len(f.PeerCalls), f.ExpediteCount)
	}
}

func TestCoordinatorReportsOwnRecordOnceApplied(t *testing.T) {
	f := newFixture(t)
	txn := f.begin()
	txn.submitCommit([]uint64{1, 2}, newPut("a", "1"))
	query := f.requireWaiting(f.submit(&api.Request{Body: &api.Request_Status{Status: &api.Status{TransactionId: txn.header.Id, OwnRecord: true}}}))
	f.RunPending()
	f.requireState(query, prepared)
	if len(f.PeerCalls) != 0 || f.ExpediteCount != 1 {
		t.Errorf("the query made %d calls and expedited %d batches, expected 0 and 1", len(f.PeerCalls), f.ExpediteCount)
	}
}
