package txn

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
)

// abortReports are the requests with which a client reports an abort. They apply no entry.
var abortReports = map[string]func(*testTransaction){
	"finish": func(t *testTransaction) {
		finish := &api.Finish{TransactionId: t.header.Id, Outcome: api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_ROLLBACK)}
		t.submit(&api.Request{Body: &api.Request_Finish{Finish: finish}})
	},
	"release":        func(t *testTransaction) { t.submitRelease(false) },
	"fenced release": func(t *testTransaction) { t.submitRelease(true) },
}

func TestFalseAbortReportLeavesPreparedWrites(t *testing.T) {
	for name, reportAbort := range abortReports {
		for role, begin := range map[string]func(*fixture) *testTransaction{"home": (*fixture).begin, "participant": (*fixture).beginWithRemoteCoordinator} {
			for phase, isApplied := range map[string]bool{"proposed": false, "applied": true} {
				t.Run(name+"/"+role+"/"+phase, func(t *testing.T) {
					f := newFixture(t)
					txn := begin(f)
					vote := txn.submitCommit([]uint64{1, 2}, newAdd("a", 100))
					if isApplied {
						f.RunPending()
					}
					reportAbort(txn)
					reportAbort(txn)
					f.RunPending()
					timestamp := f.requireState(vote, prepared).Timestamp
					if len(f.PeerCalls) != 1 || !f.PeerCalls[0].Request.GetStatus().GetSettle() {
						t.Fatalf("calls to other partitions are %v, expected one settling query", f.PeerCalls)
					}
					f.AnswerPeerCalls(&api.Response{Outcome: &api.Outcome{State: committed, Timestamp: timestamp, Participants: []uint64{1, 2}}})
					f.requireValue("a", "100")
				})
			}
		}
	}
}

func TestThirdParticipantConfirmsAbortWithoutCoordinator(t *testing.T) {
	for _, state := range []api.TransactionState{aborted, prepared, expired, api.TransactionState_TRANSACTION_STATE_UNDECIDED} {
		t.Run(state.String(), func(t *testing.T) {
			f := newFixture(t)
			txn := f.beginWithRemoteCoordinator()
			f.requireState(txn.sendCommit([]uint64{2, 1, 3}, []*api.Mutation{newPut("a", "1")}), prepared)
			abortReports["finish"](txn)
			for _, call := range f.PeerCalls {
				if call.Request.GetStatus().GetOwnRecord() {
					call.Answered(&api.Response{Outcome: &api.Outcome{State: state}})
				}
			}
			if read := f.send(newRead("a", 0, 0)); state == aborted {
				f.requireResult(read, "")
			} else {
				f.requireWaiting(read)
			}
		})
	}
}
