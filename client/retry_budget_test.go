package client

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/platform/platformtest"
)

const burstRetryCount = maxRetryDebt / retryCost

// runDeletes starts one transaction per interval, and returns how many were shed.
func (s *scenario) runDeletes(count int, interval time.Duration) int {
	var shedCount atomic.Int32
	var group sync.WaitGroup
	for range count {
		group.Go(func() {
			if err := s.client.Delete(s.ctx, []byte("a")); err != nil {
				checkErrorType[*OverloadedError](s, err)
				shedCount.Add(1)
			}
		})
		time.Sleep(interval)
	}
	group.Wait()
	return int(shedCount.Load())
}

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

func TestRunLimitsRetriesAfterOverload(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.refuseRequestsFor(time.Hour)
		startTime := time.Now()
		checkErrorType[*OverloadedError](s, s.client.Delete(s.ctx, []byte("a")))
		const expectedCount = 1 + burstRetryCount + uint64(maxDeferralDuration/recoveryInterval)
		const expectedDuration = burstRetryCount*50*time.Millisecond + maxDeferralDuration
		if count, duration := s.client.GetStatistics().Attempts, time.Since(startTime); count != expectedCount || duration != expectedDuration {
			s.Errorf("Run made %d attempts in %v, expected %d in %v", count, duration, expectedCount, expectedDuration)
		}
	})
}

func TestRunOutlastsShortOverloadWithoutAddingLoad(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const transactionCount = 3000
		s.refuseRequestsFor(2 * time.Second)
		if shedCount := s.runDeletes(transactionCount, time.Millisecond); shedCount != 0 {
			s.Errorf("%d transactions were shed, expected 0", shedCount)
		}
		if count, expected := s.client.GetStatistics().Overloads, uint64(2000+burstRetryCount); count > expected {
			s.Errorf("%d requests were refused, expected at most %d", count, expected)
		}
	})
}

func TestRunShedsBeyondMaxDeferredCount(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const excessCount = 500
		s.refuseRequestsFor(time.Second)
		if shedCount := s.runDeletes(maxDeferredCount+excessCount, 100*time.Microsecond); shedCount != excessCount {
			s.Errorf("%d transactions were shed, expected %d", shedCount, excessCount)
		}
	})
}

func TestRunShedsDeferredRetriesAfterLargeOverflow(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const transactionCount = maxDeferredCount + 2*maxOverflowCount
		s.refuseRequestsFor(time.Second)
		if shedCount := s.runDeletes(transactionCount, time.Microsecond); shedCount < transactionCount-burstRetryCount {
			s.Errorf("%d transactions were shed, expected at least %d", shedCount, transactionCount-burstRetryCount)
		}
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
