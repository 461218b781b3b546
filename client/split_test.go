package client

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform/platformtest"
	"github.com/handoffdb/handoffdb/internal/router"
)

// beginAcrossSplitKey returns a transaction that has read "a" and "g" on partition 1.
func (s *scenario) beginAcrossSplitKey() *Txn {
	s.Helper()
	txn := s.client.Begin()
	s.expect("p1 statement #1 lock(a) lock(g)", newValues(11, "5 7"))
	s.lockKeys(txn, "a g", "5 7")
	return txn
}

// cacheRoute puts route into the client's cache.
func (s *scenario) cacheRoute(route *api.Route) {
	s.Helper()
	s.expect("p2 locate", &api.Response{Route: route})
	_, err := s.client.router.Call(s.ctx, router.NewLocateRequest(2), 0)
	s.requireSuccess(err)
}

func TestSplitDividesStatementAndKeepsEpoch(t *testing.T) {
	runScenario(t, func(s *scenario) {
		txn := s.beginAcrossSplitKey()
		s.putRow(txn, "g", "8")
		s.expect("p1 statement #2 epoch=11 put(g=8) lock(h) lock(b)", s.splitFirstPartition())
		s.expect("p3/2 statement #3 epoch=11 put(g=8) lock(h)", newValues(11, "1"))
		s.expect("p1/2 statement #4 epoch=11 lock(b)", newValues(11, "2"))
		s.lockKeys(txn, "h b", "1 2")
		s.expect("p1 finish aborted", nil)
		s.expect("p3 finish aborted", nil)
		txn.Rollback()
	})
}

func TestKnownSplitIsFollowedBeforeCommit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		txn := s.beginAcrossSplitKey()
		s.putRow(txn, "a", "4")
		s.cacheRoute(s.splitFirstPartition().Error.Route)
		s.expect("p1/2 commit #2 epoch=11 [1 3] put(a=4)", newPrepared(20))
		s.expect("p3/2 commit #3 epoch=11 [1 3]", newPrepared(30))
		s.expect("p1 finish committed @30 [1 3]", nil)
		s.expect("p3 finish committed @30 [1 3]", nil)
		s.requireSuccess(txn.Commit(s.ctx))
	})
}

func TestCachedChildOfStaleParticipantInheritsEpoch(t *testing.T) {
	runScenario(t, func(s *scenario) {
		txn := s.beginAcrossSplitKey()
		s.cacheRoute(platformtest.NewRoute(3, 2, "f", "m"))
		s.expect("p1 statement #2 epoch=11 lock(h)", s.splitFirstPartition())
		s.expect("p3/2 statement #3 epoch=11 lock(h)", newValues(11, "1"))
		s.lockKeys(txn, "h", "1")
	})
}

func TestStaleParentDoesNotReplaceChildParticipant(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.cacheRoute(platformtest.NewRoute(3, 2, "f", "m"))
		txn := s.client.Begin()
		s.expect("p3/2 statement #1 lock(g)", newValues(31, "7"))
		s.lockKeys(txn, "g", "7")
		s.expect("p1 statement #2 scan(a,f)", s.splitFirstPartition())
		s.expect("p1/2 statement #3 scan(a,f)", newRows(11, "a=5", ""))
		s.expect("p3/2 statement #4 epoch=31 scan(f,k)", newRows(31, "g=7", ""))
		s.checkRows(txn.Scan(s.ctx, []byte("a"), []byte("k")), "a=5 g=7")
	})
}

func TestSplitDuringCommitChangesOnlyThatParticipant(t *testing.T) {
	runScenario(t, func(s *scenario) {
		txn := s.beginPayment()
		s.putRow(txn, "g", "1")
		s.expect("p1 commit #3 epoch=11 [1 2] put(a=4) put(g=1)", s.splitFirstPartition())
		s.expect(payeeCommit, contextLost)
		s.expect("p1/2 commit #5 epoch=11 [1 2 3] put(a=4)", newPrepared(10))
		s.expect("p2 statement #6 rebuild lock(x)", newValues(22, "7"))
		s.expect("p3/2 commit #7 epoch=11 [1 2 3] put(g=1)", newPrepared(30))
		s.expect("p2 commit #8 epoch=22 [1 2] put(x=8)", newPrepared(20))
		s.expect("p1 finish committed @30 [1 2 3]", nil)
		s.expect("p2 finish committed @30 [1 2 3]", nil)
		s.expect("p3 finish committed @30 [1 2 3]", nil)
		s.requireSuccess(txn.Commit(s.ctx))
	})
}

func TestCommitBeforeSplitIsNotRepeatedOnChild(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.Expect(
			step{Request: "n1 p1 commit #1 [1] add(g+1)", IsDisconnected: true},
			step{Request: "n2 p1 commit #1 [1] add(g+1)", Response: s.splitFirstPartition()},
		)
		s.expect("p1/2 commit #2 [1 3]", newCommitted(9))
		s.requireSuccess(s.client.Apply(s.ctx, Add([]byte("g"), 1)))
	})
}

func TestSplitDuringRebuildDividesTheReplay(t *testing.T) {
	runScenario(t, func(s *scenario) {
		txn := s.beginAcrossSplitKey()
		s.expect("p1 statement #2 epoch=11 scan(b,k)", newRows(11, "c=1 g=7", ""))
		s.checkRows(txn.Scan(s.ctx, []byte("b"), []byte("k")), "c=1 g=7")
		s.putRow(txn, "g", "8")
		s.expect("p1 commit #3 epoch=11 [1] put(g=8)", contextLost)
		s.expect("p1 statement #4 rebuild lock(a) lock(g)", newValues(12, "5 7"))
		s.expect("p1 statement #5 epoch=12 scan(b,k)", s.splitFirstPartition())
		s.expect("p1/2 statement #6 epoch=12 scan(b,f)", newRows(12, "c=1", ""))
		s.expect("p1/2 commit #7 epoch=12 [1 3]", newPrepared(20))
		s.expect("p3/2 statement #8 epoch=12 scan(f,k)", contextLost)
		s.expect("p3/2 statement #9 rebuild lock(g)", newValues(31, "7"))
		s.expect("p3/2 statement #10 epoch=31 scan(f,k)", newRows(31, "g=7", ""))
		s.expect("p3/2 commit #11 epoch=31 [1 3] put(g=8)", newPrepared(30))
		s.expect("p1 finish committed @30 [1 3]", nil)
		s.expect("p3 finish committed @30 [1 3]", nil)
		s.requireSuccess(txn.Commit(s.ctx))
	})
}
