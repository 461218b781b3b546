package client

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// beginPayment returns a transaction that has read "a" and "x", and buffered a write of each.
func (s *scenario) beginPayment(options ...TxnOption) *Txn {
	s.Helper()
	s.expect("p1 statement #1 lock(a)", newValues(11, "5"))
	s.expect("p2 statement #2 lock(x)", newValues(21, "7"))
	txn := s.client.Begin(options...)
	s.lockKeys(txn, "a x", "5 7")
	s.putRow(txn, "a", "4")
	s.putRow(txn, "x", "8")
	return txn
}

const (
	payerCommit = "p1 commit #3 epoch=11 [1 2] put(a=4)"
	payeeCommit = "p2 commit #4 epoch=21 [1 2] put(x=8)"
)

func (s *scenario) expectAbortOnBoth() {
	s.expect("p1 finish aborted", nil)
	s.expect("p2 finish aborted", nil)
}

// expectAbortOnAllReplicas expects the abort of partition 1, whose leader has not answered.
func (s *scenario) expectAbortOnAllReplicas() {
	for _, node := range []string{"n1", "n1", "n2", "n3"} {
		s.Expect(step{Request: node + " p1 finish aborted"})
	}
}

func TestPaymentOnOnePartitionTakesTwoRequests(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.expect("p1 statement #1 lock(l) lock(a)", newValues(11, "- 5"))
		s.expect("p1 commit #2 epoch=11 [1] put(a=4) put(l=paid) add(b+1)", newCommitted(9))
		s.requireSuccess(s.client.Run(s.ctx, func(txn *Txn) error {
			s.lockKeys(txn, "l a", "- 5")
			s.putRow(txn, "a", "4")
			s.putRow(txn, "l", "paid")
			return txn.Add(s.ctx, []byte("b"), 1)
		}))
	})
}

func TestCommitFinishesAtMaximumPrepareTimestamp(t *testing.T) {
	runScenario(t, func(s *scenario) {
		txn := s.beginPayment()
		s.expect(payerCommit, newPrepared(30))
		s.expect(payeeCommit, newPrepared(20))
		s.expect("p1 finish committed @30 [1 2]", nil)
		s.expect("p2 finish committed @30 [1 2]", nil)
		s.requireSuccess(txn.Commit(s.ctx))
		if home := txn.ID().HomePartitionID(); home != 1 {
			s.Errorf("home partition is %d, expected 1", home)
		}
		txn.Rollback()
		if err := txn.Commit(s.ctx); !errors.Is(err, ErrCommitted) {
			s.Errorf("the second Commit returned %v, expected %v", err, ErrCommitted)
		}
	})
}

func TestCommittedVoteIsTheOutcome(t *testing.T) {
	runScenario(t, func(s *scenario) {
		txn := s.beginPayment()
		s.expect(payerCommit, newPrepared(20))
		s.expect(payeeCommit, newCommitted(40))
		s.expect("p1 finish committed @40 [1 2]", nil)
		s.requireSuccess(txn.Commit(s.ctx))
	})
}

func TestAbortedVoteDoesNotWaitForOthers(t *testing.T) {
	runScenario(t, func(s *scenario) {
		txn := s.beginPayment()
		s.expect(payerCommit, nil)
		s.expect(payeeCommit, conflicted)
		s.expectAbortOnAllReplicas()
		s.expect("p2 finish aborted", nil)
		s.requireAborted(txn.Commit(s.ctx), ErrConflict)
	})
}

func TestGivingUpAfterCommitSettles(t *testing.T) {
	invalid := api.NewErrorResponse(api.ErrorCode_ERROR_CODE_INVALID, "too large")
	for name, vote := range map[string]*api.Response{"context lost": contextLost, "invalid": invalid, "expired": expired} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				txn := s.beginPayment(WithoutRebuild())
				s.expect(payerCommit, nil)
				s.expect(payeeCommit, vote)
				s.expect("p1 status settle", newCommitted(50))
				s.requireSuccess(txn.Commit(s.ctx))
				if timestamp := txn.GetCommitTimestamp(); timestamp != 50 {
					s.Errorf("commit timestamp is %d, expected 50", timestamp)
				}
			})
		})
	}
}

func TestSettledAbortKeepsTheCause(t *testing.T) {
	runScenario(t, func(s *scenario) {
		txn := s.beginPayment(WithoutRebuild())
		s.expect(payerCommit, newPrepared(20))
		s.expect(payeeCommit, contextLost)
		s.expect("p1 status settle", refused)
		s.expectAbortOnBoth()
		s.requireAborted(txn.Commit(s.ctx), ErrContextLost)
	})
}

func TestUnknownOutcomeIsNeitherFinishedNorRerun(t *testing.T) {
	for name, swallowsError := range map[string]bool{"body returns the error": false, "body ignores the error": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.expect("p1 commit #1 [1] add(a+1)", nil)
				s.expect("p1 status settle", newCommitted(9))
				err := s.client.Run(s.ctx, func(txn *Txn) error {
					ctx, cancel := context.WithTimeout(s.ctx, 50*time.Millisecond)
					defer cancel()
					if err := txn.Commit(ctx, Add([]byte("a"), 1)); !swallowsError {
						return err
					}
					return nil
				})
				unknown := requireErrorType[*OutcomeUnknownError](s, err)
				if IsRetryable(err) || !errors.Is(err, context.DeadlineExceeded) {
					s.Errorf("error is %v, expected a deadline error that is not retryable", err)
				}
				synctest.Wait()
				s.expect("p1 status settle", newCommitted(9))
				if status, err := s.client.GetStatus(s.ctx, unknown.TransactionID); status != StatusCommitted {
					s.Errorf("GetStatus = %q, %v, expected committed", status, err)
				}
			})
		})
	}
}

func TestExpiredOutcomeIsUnknown(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.expect("p1 commit #1 [1] put(a=1)", expired)
		s.expect("p1 status settle", expired)
		checkErrorType[*OutcomeUnknownError](s, s.client.Put(s.ctx, []byte("a"), []byte("1")))
	})
}

func TestCommitWithEndedContextSendsNoCommit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		txn := s.beginPayment()
		ctx, cancel := context.WithCancel(s.ctx)
		cancel()
		s.expectAbortOnBoth()
		s.requireAborted(txn.Commit(ctx), context.Canceled)
	})
}

func TestFailedConditionIsNotRetried(t *testing.T) {
	runScenario(t, func(s *scenario) {
		failed := newAborted(api.AbortCause_ABORT_CAUSE_CONDITION_FAILED)
		failed.Outcome.Key = []byte("l")
		s.expect("p1 commit #1 [1] absent(l) put(l=paid)", failed)
		s.expect("p1 finish aborted", nil)
		err := s.client.Apply(s.ctx, Insert([]byte("l"), []byte("paid")))
		if key := requireErrorType[*ConditionError](s, err).Key; string(key) != "l" {
			s.Errorf("failed key is %q, expected \"l\"", key)
		}
	})
}

func TestConditionSeesBufferedWrite(t *testing.T) {
	runScenario(t, func(s *scenario) {
		txn := s.client.Begin()
		s.putRow(txn, "a", "1")
		s.expect("p1 statement #1 put(a=1)", newValues(11, ""))
		s.expect("p1 commit #2 epoch=11 [1] equal(a)", newCommitted(9))
		s.requireSuccess(txn.Commit(s.ctx, RequireEqual([]byte("a"), []byte("1"))))
	})
}

func TestReadOnlyCommitIsLoggedOnlyIfIDWasRequested(t *testing.T) {
	for expected, requestsID := range map[string]bool{"p1 commit #2 epoch=11 read_only [1]": false, "p1 commit #2 epoch=11 [1]": true} {
		runScenario(t, func(s *scenario) {
			txn := s.client.Begin()
			s.expect("p1 statement #1 lock(a)", newValues(11, "5"))
			s.lockKeys(txn, "a", "5")
			if requestsID {
				txn.ID()
			}
			s.expect(expected, newCommitted(9))
			s.requireSuccess(txn.Commit(s.ctx))
		})
	}
}

func TestOverloadShedsOnlyUnstartedTransactions(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.expect("p1 commit #1 [1] delete(a)", overloaded)
		err := s.client.Begin().Commit(s.ctx, Delete([]byte("a")))
		if delay := requireErrorType[*OverloadedError](s, err).RetryAfter; delay != 50*time.Millisecond {
			s.Errorf("RetryAfter is %v, expected 50ms", delay)
		}

		s.expect("p1 statement #1 get(a)", overloaded)
		_, _, err = s.client.Begin().Get(s.ctx, []byte("a"))
		checkErrorType[*OverloadedError](s, err)

		txn := s.beginPayment()
		s.expect(payerCommit, newPrepared(20))
		s.expect(payeeCommit, overloaded)
		s.expect(payeeCommit, newPrepared(30))
		s.expect("p1 finish committed @30 [1 2]", nil)
		s.expect("p2 finish committed @30 [1 2]", nil)
		s.requireSuccess(txn.Commit(s.ctx))
	})
}

func TestRunKeepsPriorityAndChangesID(t *testing.T) {
	runScenario(t, func(s *scenario) {
		var headers []*api.TransactionHeader
		s.SetFallback(func(_ string, request *api.Request) *api.Response {
			if commit := request.GetCommit(); commit != nil {
				headers = append(headers, commit.Header)
			}
			if len(headers) == 1 {
				return conflicted
			}
			return newCommitted(9)
		})
		s.requireSuccess(s.client.Delete(s.ctx, []byte("a")))
		if len(headers) != 2 || headers[0].Priority != headers[1].Priority || string(headers[0].Id) == string(headers[1].Id) {
			s.Errorf("headers are %v, expected two with equal priorities and different IDs", headers)
		}
		if statistics := s.client.GetStatistics(); statistics.Aborts["conflict"] != 1 || statistics.Commits != 1 {
			s.Errorf("statistics are %+v, expected one conflict and one commit", statistics)
		}
	})
}

func TestPendingCommitIsRenewedWithoutIdleExpiry(t *testing.T) {
	runScenario(t, func(s *scenario) {
		txn := s.client.Begin(WithoutIdleExpiry())
		s.expect("p1 statement #1 lock(a)", newValues(11, "5"))
		s.lockKeys(txn, "a", "5")
		startTime := time.Now()
		s.SetFallback(func(_ string, request *api.Request) *api.Response {
			switch {
			case request.GetLocate() != nil:
				return &api.Response{}
			case request.GetCommit().GetHeader().GetSessionId() != 0 && time.Since(startTime) > api.LeaseTimeout/2:
				return newCommitted(9)
			}
			return nil
		})
		s.requireSuccess(txn.Commit(s.ctx))
		if len(s.TakeRenewals()) == 0 {
			s.Error("the commit has had no renewal")
		}
	})
}

func TestEmptyTransactionCommitsWithoutRequests(t *testing.T) {
	runScenario(t, func(s *scenario) { s.requireSuccess(s.client.Begin().Commit(s.ctx)) })
}
