package txn

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// refusalPaths are the ways in which a leader sheds a call that it dispatches again.
var refusalPaths = map[string]func(*fixture, *testCall){
	"overloaded": func(f *fixture, call *testCall) { f.manager.Refuse(call) },
	"late": func(f *fixture, call *testCall) {
		call.request.TimeoutMs, call.arrivalTime = 100, f.now-time.Second
		f.manager.Handle(call)
	},
	"memory full": func(f *fixture, call *testCall) {
		f.resources.AddMemoryBytes(f.resources.Settings.BufferBytes)
		f.manager.Handle(call)
		f.resources.AddMemoryBytes(-f.resources.Settings.BufferBytes)
	},
}

func TestRecordPrecedesRefusal(t *testing.T) {
	for name, refuse := range refusalPaths {
		for expected, participants := range map[api.TransactionState][]uint64{committed: {1}, prepared: {1, 2}} {
			t.Run(name+"/"+expected.String(), func(t *testing.T) {
				f := newFixture(t)
				request := f.begin().submitCommit(participants, newAdd("a", 100)).request
				request.Permit = api.Permit_PERMIT_ASSUMED
				beforeApply := &testCall{request: request}
				refuse(f, beforeApply)
				f.runPending()
				f.requireState(beforeApply, expected)

				f.startTerm()
				afterElection := &testCall{request: request}
				refuse(f, afterElection)
				f.requireState(afterElection, expected)
			})
		}
	}
}

func TestCommitWithoutRecordIsRefused(t *testing.T) {
	for name, refuse := range refusalPaths {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			call := &testCall{request: f.begin().submitCommit([]uint64{1}, newAdd("a", 100)).request}
			f.startTerm()
			refuse(f, call)
			f.requireError(call, api.ErrorCode_ERROR_CODE_OVERLOADED)
		})
	}
}
