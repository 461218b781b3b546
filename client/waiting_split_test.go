package client

import (
	"context"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/platform/platformtest"
)

// splitDuringWait starts a transaction that waits for a permit of partition 2, whose key then moves to partition 3.
func (s *scenario) splitDuringWait(prepare func(*Txn), expected ...step) *Txn {
	s.reportWindow(0)
	s.expect("p2 acquire_permits", nil)
	txn, result := s.client.Begin(), make(chan error, 1)
	s.requireSuccess(txn.Delete(s.ctx, []byte("x")))
	prepare(txn)
	ctx, cancel := context.WithTimeout(s.ctx, 200*time.Millisecond)
	defer cancel()
	go func() { result <- txn.Commit(ctx) }()
	time.Sleep(10 * time.Millisecond)
	parent := platformtest.NewRoute(2, 2, "m", "t")
	s.SetRoutes(platformtest.NewRoute(1, 1, "", "m"), parent, platformtest.NewRoute(3, 2, "t", ""))
	s.cacheRoute(parent)
	s.Expect(expected...)
	if err := <-result; len(expected) > 0 {
		s.requireSuccess(err)
	}
	return txn
}

func TestTransactionThatWaitsForPermitMovesToChildOfSplit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		txn := s.splitDuringWait(func(*Txn) {}, step{Request: "n1 p3/2 commit #1 [3] delete(x)", Response: newCommitted(9)})
		if homeID := txn.ID().HomePartitionID(); homeID != 3 {
			s.Errorf("the home is partition %d, expected 3", homeID)
		}
	})
}

func TestSplitDuringWaitKeepsKnownID(t *testing.T) {
	runScenario(t, func(s *scenario) {
		var expected TransactionID
		if actual := s.splitDuringWait(func(txn *Txn) { expected = txn.ID() }).ID(); actual != expected {
			s.Errorf("the ID is %v, expected %v", actual, expected)
		}
	})
}
