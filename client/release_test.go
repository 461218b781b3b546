package client

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txnclient"
)

var acknowledged = &api.Response{}

// rollBackLock locks key "a" in a new transaction, and rolls that back.
func (s *scenario) rollBackLock(options ...TxnOption) {
	s.Helper()
	s.expect("p1 statement #1 lock(a)", newValues(11, "5"))
	s.expect("p1 finish aborted", nil)
	txn := s.client.Begin(options...)
	s.lockKeys(txn, "a", "5")
	txn.Rollback()
}

// requireIdleReleaser waits for duration, after which nothing may be pending.
func (s *scenario) requireIdleReleaser(duration time.Duration) {
	s.Helper()
	time.Sleep(duration)
	synctest.Wait()
	if !s.client.releaser.IsIdle() {
		s.Errorf("releaser is running or retains releases after %v, expected neither", duration)
	}
}

func TestRollbacksShareOneRelease(t *testing.T) {
	runScenario(t, func(s *scenario) {
		for range 3 {
			s.rollBackLock()
		}
		s.expect("p1 release x3", acknowledged)
		s.requireIdleReleaser(time.Second)
	})
}

func TestCommitAndFailedConditionNeedNoRelease(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.expect("p1 commit #1 [1] put(a=1)", newCommitted(9))
		s.requireSuccess(s.client.Put(s.ctx, []byte("a"), []byte("1")))
		s.expect("p1 commit #1 [1] absent(a) put(a=2)", newAborted(api.AbortCause_ABORT_CAUSE_CONDITION_FAILED))
		s.expect("p1 finish aborted", nil)
		checkErrorType[*ConditionError](s, s.client.Apply(s.ctx, Insert([]byte("a"), []byte("2"))))
		s.requireIdleReleaser(0)
	})
}

func TestReleaseFollowsSplit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.rollBackLock()
		s.expect("p1 release x1", s.splitFirstPartition())
		s.expect("p1/2 release x1", acknowledged)
		s.expect("p3/2 release x1", acknowledged)
		s.requireIdleReleaser(time.Second)
	})
}

func TestReleaseFencesStatementThatTimedOut(t *testing.T) {
	runScenario(t, func(s *scenario) {
		ctx, cancel := context.WithTimeout(s.ctx, 50*time.Millisecond)
		defer cancel()
		s.expect("p1 statement #1 get(a)", nil)
		s.expectAbortOnAllReplicas()
		_, _, err := s.client.Begin().Get(ctx, []byte("a"))
		s.requireAborted(err, context.DeadlineExceeded)
		s.expect("p1 release fenced x1", acknowledged)
		s.requireIdleReleaser(time.Second)
	})
}

func TestReleaseIsNotRepeatedToNodeThatRejectsIt(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.rollBackLock()
		s.expect("p1 release x1", api.NewErrorResponse(api.ErrorCode_ERROR_CODE_INVALID, "request has no known body"))
		s.requireIdleReleaser(time.Second)
	})
}

func TestUnansweredReleaseIsRepeatedUntilContextHasExpired(t *testing.T) {
	const timeout = 20 * time.Second
	runScenario(t, func(s *scenario) {
		s.rollBackLock(WithTimeout(timeout))
		startTime, lastDelay, releaseCount := time.Now(), time.Duration(0), 0
		s.SetFallback(func(text string, _ *api.Request) *api.Response {
			if strings.Contains(text, "release") {
				lastDelay, releaseCount = time.Since(startTime), releaseCount+1
			}
			return nil
		})
		s.requireIdleReleaser(timeout + api.IdleTimeout + 2*txnclient.ReleaseTimeout)
		if lastDelay < timeout {
			s.Errorf("last release followed the rollback by %v, expected at least %v", lastDelay, timeout)
		}
		if releaseCount > 5 {
			s.Errorf("the client sent %d releases, expected at most 5", releaseCount)
		}
	})
}

func TestPendingReleasesAreBounded(t *testing.T) {
	runScenario(t, func(s *scenario) {
		requestCount, idCount := 0, 0
		s.SetFallback(func(_ string, request *api.Request) *api.Response {
			if release := request.GetRelease(); release != nil {
				requestCount, idCount = requestCount+1, idCount+len(release.TransactionIds)
				return acknowledged
			}
			return newValues(11, "5")
		})
		for range txnclient.MaxPendingReleases + api.MaxReleaseIDs {
			txn := s.client.Begin(WithoutIdleExpiry())
			s.lockKeys(txn, "a", "5")
			txn.Rollback()
		}
		s.requireIdleReleaser(time.Second)
		if expected := txnclient.MaxPendingReleases / api.MaxReleaseIDs; requestCount != expected || idCount != txnclient.MaxPendingReleases {
			s.Errorf("%d requests released %d transactions, expected %d and %d", requestCount, idCount, expected, txnclient.MaxPendingReleases)
		}
	})
}

// Expected to fail: a Release must follow the last rollback too, since its Finish may be lost.
func TestKnownIssueRollbackBeyondPendingLimitIsNotRepeated(t *testing.T) {
	runScenario(t, func(s *scenario) {
		isReleased := map[TransactionID]bool{}
		s.SetFallback(func(_ string, request *api.Request) *api.Response {
			for _, id := range request.GetRelease().GetTransactionIds() {
				isReleased[TransactionID(id)] = true
			}
			return newValues(11, "5")
		})
		var transactions [2]*Txn
		for index := range transactions {
			// The IDs of a scenario differ only in their start time.
			time.Sleep(time.Millisecond)
			transactions[index] = s.client.Begin()
			s.lockKeys(transactions[index], "a", "5")
		}
		filler := txnclient.Release{Deadline: transactions[0].deadline}
		for range txnclient.MaxPendingReleases - 1 {
			s.client.releaser.AddRelease(transactions[0].participants[0].span, filler)
		}
		for _, txn := range transactions {
			txn.Rollback()
		}
		s.requireIdleReleaser(time.Second)
		if atLimit, beyondLimit := isReleased[transactions[0].id], isReleased[transactions[1].id]; !atLimit || beyondLimit {
			s.Errorf("isReleased is %t at the limit and %t beyond it, expected the known issue: true and false", atLimit, beyondLimit)
		}
	})
}
