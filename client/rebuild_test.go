package client

import (
	"strings"
	"testing"

	"github.com/handoffdb/handoffdb/api"
)

func TestRebuildReplaysInOrderAndResumes(t *testing.T) {
	runScenario(t, func(s *scenario) {
		txn := s.client.Begin()
		s.expect("p1 statement #1 lock(a) lock(b)", newValues(11, "5 -"))
		s.lockKeys(txn, "a b", "5 -")
		s.putRow(txn, "a", "4")
		s.expect("p1 statement #2 epoch=11 put(a=4) scan(a,e)", newRows(11, "a=4 c=1 d=2", ""))
		s.checkRows(txn.Scan(s.ctx, []byte("a"), []byte("e")), "a=4 c=1 d=2")

		s.putRow(txn, "b", "1")
		s.expect("p1 statement #3 epoch=11 put(b=1) lock(e)", contextLost)
		s.expect("p1 statement #4 rebuild lock(a) lock(b)", newValues(12, "5"))
		s.expect("p1 statement #5 epoch=12 lock(b)", newValues(12, "-"))
		s.expect("p1 statement #6 epoch=12 put(a=4) scan(a,e)", newRows(12, "a=4 c=1", "cc"))
		s.expect("p1 statement #7 epoch=12 scan(cc,e)", newRows(12, "d=2", ""))
		s.expect("p1 statement #8 epoch=12 put(b=1) lock(e)", newValues(12, "3"))
		s.lockKeys(txn, "e", "3")
	})
}

func TestRebuildAbortsIfKeyChanged(t *testing.T) {
	for name, values := range map[string]string{"updated": "6 -", "deleted": "- -", "inserted": "5 0"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				txn := s.client.Begin()
				s.expect("p1 statement #1 lock(a) lock(b)", newValues(11, "5 -"))
				s.lockKeys(txn, "a b", "5 -")
				s.expect("p1 statement #2 epoch=11 get(c)", contextLost)
				s.expect("p1 statement #3 rebuild lock(a) lock(b)", newValues(12, values))
				s.expect("p1 finish aborted", nil)
				_, _, err := txn.Get(s.ctx, []byte("c"))
				s.requireAborted(err, ErrContextLost)
			})
		})
	}
}

func TestRebuildAbortsIfRangeChanged(t *testing.T) {
	for name, response := range map[string]*api.Response{
		"row updated":               newRows(12, "b=1 d=3", ""),
		"row inserted":              newRows(12, "b=1 c=0 d=2", ""),
		"last row deleted":          newRows(12, "b=1", ""),
		"row deleted in short page": newRows(12, "", "c"),
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				txn := s.client.Begin()
				s.expect("p1 statement #1 scan(a,e)", newRows(11, "b=1 d=2", ""))
				s.checkRows(txn.Scan(s.ctx, []byte("a"), []byte("e")), "b=1 d=2")
				s.putRow(txn, "a", "3")
				s.expect("p1 commit #2 epoch=11 [1] put(a=3)", contextLost)
				s.expect("p1 statement #3 rebuild scan(a,e)", response)
				s.expect("p1 status settle", refused)
				s.expect("p1 finish aborted", nil)
				s.requireAborted(txn.Commit(s.ctx), ErrContextLost)
			})
		})
	}
}

func TestCommitWaitsForInterruptedRebuild(t *testing.T) {
	runScenario(t, func(s *scenario) {
		txn := s.client.Begin()
		s.expect("p1 statement #1 lock(a)", newValues(11, "5"))
		s.lockKeys(txn, "a", "5")
		s.putRow(txn, "a", "4")
		s.expect("p1 statement #2 epoch=11 put(a=4)", newValues(11, ""))
		s.requireSuccess(txn.Flush(s.ctx))

		s.expect("p1 commit #3 epoch=11 [1]", contextLost)
		s.expect("p1 statement #4 rebuild lock(a)", newValues(12, "5"))
		s.expect("p1 statement #5 epoch=12 put(a=4)", contextLost)
		s.expect("p1 statement #6 rebuild lock(a)", newValues(13, "5"))
		s.expect("p1 statement #7 epoch=13 put(a=4)", newValues(13, ""))
		s.expect("p1 commit #8 epoch=13 [1]", newCommitted(9))
		s.requireSuccess(txn.Commit(s.ctx))
	})
}

// An earlier copy of Commit may have taken effect, so neither an outcome nor a
// difference found by the replay may be reported as an abort.
func TestReplayDuringCommitCannotHideCommit(t *testing.T) {
	for name, response := range map[string]*api.Response{
		"prepared": newPrepared(30), "committed": newCommitted(30), "aborted": conflicted, "own write": newValues(22, "8"),
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				txn := s.beginPayment()
				s.expect(payerCommit, nil)
				s.expect(payeeCommit, contextLost)
				s.expect("p2 statement #5 rebuild lock(x)", response)
				s.expect("p1 status settle", newCommitted(30))
				s.requireSuccess(txn.Commit(s.ctx))
			})
		})
	}
}

func TestReadOnlyCommitIsRebuiltAndLoggedAfterSplit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		txn := s.beginAcrossSplitKey()
		s.expect("p1 commit #2 epoch=11 read_only [1]", contextLost)
		s.expect("p1 statement #3 rebuild lock(a) lock(g)", newValues(12, "5 7"))
		s.expect("p1 commit #4 epoch=12 read_only [1]", s.splitFirstPartition())
		s.expect("p1/2 commit #5 epoch=12 [1 3]", newPrepared(20))
		s.expect("p3/2 commit #6 epoch=12 [1 3]", newPrepared(30))
		s.expect("p1 finish committed @30 [1 3]", nil)
		s.expect("p3 finish committed @30 [1 3]", nil)
		s.requireSuccess(txn.Commit(s.ctx))
	})
}

func TestLargeTransactionIsFlushedAndNotRebuilt(t *testing.T) {
	runScenario(t, func(s *scenario) {
		response, sentCount := newValues(11, ""), 0
		s.SetFallback(func(_ string, request *api.Request) *api.Response {
			sentCount += len(request.GetStatement().GetMutations())
			return response
		})
		txn, value := s.client.Begin(), strings.Repeat("v", maxBufferedBytes/4)
		for range 20 {
			s.putRow(txn, "a", value)
		}
		if p := txn.participants[0]; sentCount != 20 || len(p.buffer)+len(p.log) > 0 {
			s.Errorf("%d writes were sent, %d buffered and %d logged, expected 20, 0 and 0", sentCount, len(p.buffer), len(p.log))
		}
		s.expect("p1 statement #6 epoch=11 get(b)", contextLost)
		_, _, err := txn.Get(s.ctx, []byte("b"))
		s.requireAborted(err, ErrContextLost)
	})
}

func TestRebuildGivesUpAfterRepeatedLosses(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.SetFallback(func(string, *api.Request) *api.Response { return contextLost })
		_, _, err := s.client.Begin().Get(s.ctx, []byte("a"))
		s.requireAborted(err, ErrContextLost)
	})
}
