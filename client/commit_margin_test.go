package client

import (
	"context"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

func TestCommitIsNotSentIfOverloadWouldOutlastDeadline(t *testing.T) {
	const commitLatency = 200 * time.Millisecond
	testCases := []struct {
		name                 string
		pause, bodyDuration  time.Duration
		isOverloaded, isSent bool
	}{
		{name: "late in an overload", isOverloaded: true, bodyDuration: 900 * time.Millisecond},
		{name: "half of the timeout remains", isOverloaded: true, bodyDuration: 450 * time.Millisecond, isSent: true},
		{name: "late after an overload", isOverloaded: true, pause: peakLifetime, bodyDuration: 900 * time.Millisecond, isSent: true},
		{name: "late without an overload", bodyDuration: 900 * time.Millisecond, isSent: true},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				if testCase.isOverloaded {
					s.reportWindow(0)
					s.Expect(step{Request: "n1 p2 acquire_permits", Response: &api.Response{LoopCount: 2, GrantedPermitCount: 1}, Delay: time.Millisecond})
				}
				s.Expect(step{Request: "n1 p2 commit #1 [2] delete(x)", Response: newCommitted(9), Delay: commitLatency})
				s.SetFallback(func(string, *api.Request) *api.Response { return nil })
				s.requireSuccess(s.client.Delete(s.ctx, []byte("x")))
				time.Sleep(testCase.pause)

				attemptCount, isSent := 0, false
				s.SetFallback(func(_ string, request *api.Request) *api.Response {
					if request.GetCommit() == nil {
						return newValues(11, "5")
					}
					isSent = true
					return newCommitted(10)
				})
				ctx, cancel := s.WithTimeout(s.ctx, time.Second)
				defer cancel()
				err := s.client.Run(ctx, func(txn *Txn) error {
					attemptCount++
					s.lockKeys(txn, "a", "5")
					time.Sleep(testCase.bodyDuration)
					return txn.Commit(ctx, Delete([]byte("a")))
				})
				if isSent != testCase.isSent || attemptCount != 1 {
					s.Fatalf("the commit was sent: %t, after %d attempts, expected %t after 1", isSent, attemptCount, testCase.isSent)
				}
				if isSent {
					s.requireSuccess(err)
				} else {
					s.requireAborted(err, context.DeadlineExceeded)
				}
			})
		})
	}
}
