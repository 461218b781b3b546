package client

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform/platformtest"
)

// refuseRequestsFor makes the cluster overloaded for duration.
func (s *scenario) refuseRequestsFor(duration time.Duration) {
	endTime := time.Now().Add(duration)
	s.SetFallback(func(string, *api.Request) *api.Response {
		if time.Now().Before(endTime) {
			return overloaded
		}
		return newCommitted(9)
	})
}

// reportWindow makes the loop of partition 2 report freeCount permits. Partition 1 is on another loop.
func (s *scenario) reportWindow(freeCount uint32) {
	// The first response tells the client of the second loop.
	for range 2 {
		s.expect("p2 read get(x)", &api.Response{Result: newValues(0, "1").Result, LoopCount: 2, FreePermitCount: freeCount})
		_, _, err := s.client.Get(s.ctx, []byte("x"))
		s.requireSuccess(err)
	}
}

func TestRunLimitsRetriesAfterOverload(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.refuseRequestsFor(time.Hour)
		startTime := time.Now()
		checkErrorType[*OverloadedError](s, s.client.Delete(s.ctx, []byte("a")))
		const expectedCount = 10
		if count, duration := s.client.GetStatistics().Attempts, time.Since(startTime); count != expectedCount || duration != maxRefusalDuration {
			s.Errorf("Run made %d attempts in %v, expected %d in %v", count, duration, expectedCount, maxRefusalDuration)
		}
	})
}

func TestRunOutlastsShortOverload(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.refuseRequestsFor(2 * time.Second)
		s.requireSuccess(s.client.Delete(s.ctx, []byte("a")))
	})
}

func TestTransactionWithoutPermitSendsNothing(t *testing.T) {
	first, second := []byte("a"), []byte("x")
	testCases := []struct {
		name    string
		execute func(*scenario) error
	}{
		{"read of both partitions", func(s *scenario) error {
			_, err := s.client.Begin().GetManyForUpdate(s.ctx, first, second)
			return err
		}},
		{"commit on the full partition", func(s *scenario) error { return s.client.Delete(s.ctx, second) }},
		{"commit on both partitions", func(s *scenario) error { return s.client.Apply(s.ctx, Delete(first), Delete(second)) }},
		{"detached commit", func(s *scenario) error {
			_, token, err := s.client.BeginDetached(s.ctx, second, nil)
			s.requireSuccess(err)
			return s.client.CommitDetached(s.ctx, token, Delete(second))
		}},
		{"read without a transaction", func(s *scenario) error {
			_, _, err := s.client.Get(s.ctx, second)
			return err
		}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.reportWindow(0)
				s.expect("p2 acquire_permits", nil)
				// With a second, the call would become stale at the instant of its refusal.
				ctx, cancel := s.WithTimeout(s.ctx, 900*time.Millisecond)
				defer cancel()
				s.ctx = ctx
				checkErrorType[*OverloadedError](s, testCase.execute(s))
				if ctx.Err() != nil || !s.client.session.IsIdle() {
					s.Errorf("the context has error %v and renewals run: %t, expected neither", ctx.Err(), !s.client.session.IsIdle())
				}
			})
		})
	}
}

func TestStartedTransactionNeedsNoPermit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.reportWindow(0)
		s.expect("p1 statement #1 lock(a)", newValues(11, "5"))
		s.expect("p2 statement #2 lock(x)", newValues(12, "6"))
		txn := s.client.Begin()
		s.lockKeys(txn, "a", "5")
		s.lockKeys(txn, "x", "6")
	})
}

func TestRefusedOneShotCommitIsAbortedWithoutStatusQuery(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.reportWindow(1)
		s.expect("p1 commit #1 [1 2] delete(a)", newPrepared(5))
		s.expect("p2 commit #2 [1 2] delete(x)", overloaded)
		s.expect("p1 finish aborted", nil)
		checkErrorType[*OverloadedError](s, s.client.Begin().Commit(s.ctx, Delete([]byte("a")), Delete([]byte("x"))))
	})
}

func TestShedTransactionIsRolledBackWithoutBroadcast(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.expect("p1 statement #1 lock(a)", overloaded)
		s.expect("p2 statement #2 lock(x)", nil)
		s.expect("p2 finish aborted", nil)
		_, err := s.client.Begin().GetManyForUpdate(s.ctx, []byte("a"), []byte("x"))
		checkErrorType[*OverloadedError](s, err)
	})
}

func TestRollbackReachesLeaderThatLateHintReplaced(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.Expect(step{Request: "n1 p1 statement #1 lock(a)", IsDisconnected: true}, step{Request: "n2 p1 statement #1 lock(a)", Response: newValues(11, "5")})
		txn := s.client.Begin()
		s.lockKeys(txn, "a", "5")
		s.SetRoutes(platformtest.NewRoute(1, 1, "", "m"), platformtest.NewRoute(2, 1, "m", ""))
		s.requireSuccess(s.client.Preload(s.ctx))
		s.Expect(step{Request: "n1 p1 finish aborted"}, step{Request: "n2 p1 finish aborted"})
		txn.Rollback()
	})
}

func TestWaiterFollowsFailoverOfFullLoop(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.reportWindow(0)
		moved := platformtest.NewRoute(2, 1, "m", "")
		moved.LeaderId, moved.Term = 2, 2
		s.SetRoutes(platformtest.NewRoute(1, 1, "", "m"), moved)
		s.expect("p2 acquire_permits", nil)
		s.Expect(step{Request: "n2 p2 commit #1 [2] delete(x)", Response: newCommitted(9)})
		startTime := time.Now()
		s.requireSuccess(s.client.Delete(s.ctx, []byte("x")))
		if actual, limit := time.Since(startTime), 500*time.Millisecond; actual > limit {
			s.Errorf("the commit took %v, expected at most %v", actual, limit)
		}
	})
}

// The first copy of the commit may have been applied through another client.
func TestDetachedCommitWithoutPermitIsNotRetryable(t *testing.T) {
	runScenario(t, func(s *scenario) {
		_, token, err := s.client.BeginDetached(s.ctx, []byte("x"), nil)
		s.requireSuccess(err)
		s.expect("p2 commit #1 [2] add(x+1)", newCommitted(9))
		s.requireSuccess(s.client.CommitDetached(s.ctx, token, Add([]byte("x"), 1)))

		s.reportWindow(0)
		s.expect("p2 acquire_permits", nil)
		ctx, cancel := s.WithTimeout(s.ctx, 900*time.Millisecond)
		defer cancel()
		err = s.client.CommitDetached(ctx, token, Add([]byte("x"), 1))
		if checkErrorType[*OutcomeUnknownError](s, err); IsRetryable(err) {
			s.Errorf("IsRetryable(%q) is true, expected false", err)
		}
	})
}
