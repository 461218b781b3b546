package txn

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

// refusalPaths are the ways in which a leader sheds a call that it dispatches again.
var refusalPaths = map[string]func(*fixture, *servicetest.Call){
	"overloaded": func(f *fixture, call *servicetest.Call) { f.manager.Refuse(call) },
	"late": func(f *fixture, call *servicetest.Call) {
		call.Request.TimeoutMs, call.ArrivalTime = 100, f.Now-time.Second
		f.manager.Handle(call)
	},
	"memory full": func(f *fixture, call *servicetest.Call) {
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
				request := f.begin().submitCommit(participants, newAdd("a", 100)).Request
				request.Permit = api.Permit_PERMIT_ASSUMED
				beforeApply := &servicetest.Call{Request: request}
				refuse(f, beforeApply)
				f.RunPending()
				f.requireState(beforeApply, expected)

				f.startTerm()
				afterElection := &servicetest.Call{Request: request}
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
			call := &servicetest.Call{Request: f.begin().submitCommit([]uint64{1}, newAdd("a", 100)).Request}
			f.startTerm()
			refuse(f, call)
			f.requireError(call, api.ErrorCode_ERROR_CODE_OVERLOADED)
		})
	}
}
