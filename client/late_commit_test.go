package client

import (
	"context"
	"testing"
	"time"
)

// commitSlowly makes the slowest recent commit one of 100 ms.
func (s *scenario) commitSlowly() {
	s.Expect(step{Request: "n1 p2 commit #1 [2] delete(x)", Response: newCommitted(9), Delay: 100 * time.Millisecond})
	s.requireSuccess(s.client.Delete(s.ctx, []byte("x")))
}

// runSlowBody runs a transaction with a timeout of 1 s, whose commit has remaining left.
func (s *scenario) runSlowBody(remaining time.Duration) error {
	ctx, cancel := context.WithTimeout(s.ctx, time.Second)
	defer cancel()
	return s.client.Run(ctx, func(txn *Txn) error {
		s.putRow(txn, "a", "1")
		time.Sleep(time.Second - remaining)
		return nil
	})
}

func TestRunSendsNoCommitThatWouldOutlastItsDeadline(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.commitSlowly()
		s.requireAborted(s.runSlowBody(50*time.Millisecond), context.DeadlineExceeded)
		if count := s.client.GetStatistics().Attempts; count != 2 {
			s.Errorf("the client made %d attempts, expected 1 for each call", count)
		}
	})
}

func TestCommitWithEnoughTimeIsSent(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.commitSlowly()
		s.expect("p1 commit #1 [1] put(a=1)", newCommitted(10))
		s.requireSuccess(s.runSlowBody(210 * time.Millisecond))
		// The slow commit is no longer recent.
		s.expect("p1 commit #1 [1] put(a=1)", newCommitted(11))
		s.requireSuccess(s.runSlowBody(time.Millisecond))

		// A timeout that is short from the start is not refused.
		s.commitSlowly()
		ctx, cancel := context.WithTimeout(s.ctx, 20*time.Millisecond)
		defer cancel()
		s.expect("p1 commit #1 [1] put(a=1)", newCommitted(12))
		s.requireSuccess(s.client.Put(ctx, []byte("a"), []byte("1")))
	})
}

func TestCommitWithItsOwnShortTimeoutIsSent(t *testing.T) {
	runScenario(t, func(s *scenario) {
		runContext, cancelRun := context.WithTimeout(s.ctx, time.Minute)
		defer cancelRun()
		s.requireSuccess(s.client.Run(runContext, func(txn *Txn) error {
			s.putRow(txn, "a", "1")
			time.Sleep(time.Second)
			s.commitSlowly()
			ctx, cancel := context.WithTimeout(runContext, 150*time.Millisecond)
			defer cancel()
			s.expect("p1 commit #1 [1] put(a=1)", newCommitted(10))
			return txn.Commit(ctx)
		}))
	})
}
