package router

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

func TestClientLimitsCallsOnlyToOverloadedPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, script := connectScript(t, newWholeRoute())
		sentCount := 0
		script.SetFallback(func(string, *api.Request) *api.Response {
			sentCount++
			return nil
		})
		checkSentCount := func(shedding Shedding, expected int) {
			t.Helper()
			batch := r.NewBatch()
			defer batch.Close()
			sentCount = 0
			for range 2 * maxOverloadedCalls {
				batch.Start(&Call{Request: newReadRequest(), Shedding: shedding})
			}
			if sentCount != expected {
				t.Errorf("%d calls were sent, expected %d", sentCount, expected)
			}
		}
		checkSentCount(ShedAlways, 2*maxOverloadedCalls)

		script.Expect(step{Request: "n1 p1 read", Response: &api.Response{Error: &api.Error{Code: api.ErrorCode_ERROR_CODE_OVERLOADED}}})
		batch := r.NewBatch()
		defer batch.Close()
		batch.Start(&Call{Request: newReadRequest(), Shedding: ShedAlways})
		if call, err := batch.Wait(t.Context()); err != nil || GetErrorCode(call.Err) != api.ErrorCode_ERROR_CODE_OVERLOADED {
			t.Fatalf("Wait = %+v, %v, expected OVERLOADED", call, err)
		}
		checkSentCount(ShedAlways, maxOverloadedCalls)
		checkSentCount(ShedNever, 2*maxOverloadedCalls)
		time.Sleep(overloadDuration)
		checkSentCount(ShedAlways, 2*maxOverloadedCalls)

		r.backlogCount.Add(maxBacklogCalls)
		checkSentCount(ShedAlways, maxOverloadedCalls)
		time.Sleep(backlogLimitDuration)
		checkSentCount(ShedAlways, 2*maxOverloadedCalls)
	})
}

func TestClientLimitsBacklogOnlyAfterRefusal(t *testing.T) {
	testCases := []struct {
		name                  string
		backlogCount          int
		isAnswered, isRefused bool
		expectedAdmission     bool
	}{
		{"burst", 2 * maxBacklogCalls, true, false, true},
		{"short backlog", maxBacklogCalls - 1, true, true, true},
		{"silent partition", 2 * maxBacklogCalls, false, true, true},
		{"answering partition", maxBacklogCalls, true, true, false},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, script := connectScript(t, newWholeRoute())
				script.SetFallback(func(string, *api.Request) *api.Response { return nil })
				batch := r.NewBatch()
				for range maxOverloadedCalls {
					batch.Start(&Call{Request: newReadRequest(), Shedding: ShedAlways})
				}
				for range testCase.backlogCount - maxOverloadedCalls {
					batch.Start(&Call{Request: newReadRequest(), Shedding: ShedNever})
				}
				if testCase.isRefused {
					r.recordOverload(&partition{}, r.platform.GetMonotonicTime())
				}
				if testCase.isAnswered {
					script.Expect(step{Request: "n1 p1 read", Response: &api.Response{}})
					if _, err := r.Call(t.Context(), newReadRequest(), 0); err != nil {
						t.Fatalf("Call: %v", err)
					}
				}
				if err := r.CheckAdmission(1); (err == nil) != testCase.expectedAdmission {
					t.Errorf("CheckAdmission = %v, expected admission: %t", err, testCase.expectedAdmission)
				}
				batch.Close()
				if err, count := r.CheckAdmission(1), r.backlogCount.Load(); err != nil || count != 0 {
					t.Errorf("CheckAdmission = %v with a backlog of %d after Close, expected nil and 0", err, count)
				}
			})
		})
	}
}
