package client

import (
	"context"
	"errors"
	"iter"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txnclient"
)

func getScanError(rows iter.Seq2[Row, error]) (err error) {
	for _, err = range rows {
	}
	return err
}

func TestInvalidInputEndsTransaction(t *testing.T) {
	runScenario(t, func(s *scenario) {
		added, other := []byte("b"), []byte("c")
		largest := Put(other, make([]byte, api.MaxValueBytes))
		for name, execute := range map[string]func(*Txn) error{
			"empty key":           func(txn *Txn) error { return txn.Put(s.ctx, nil, nil) },
			"long key":            func(txn *Txn) error { return txn.Delete(s.ctx, make([]byte, api.MaxKeyBytes+1)) },
			"long value":          func(txn *Txn) error { return txn.Put(s.ctx, other, make([]byte, api.MaxValueBytes+1)) },
			"reversed range":      func(txn *Txn) error { return getScanError(txn.Scan(s.ctx, []byte("z"), []byte("y"))) },
			"read after Add":      func(txn *Txn) error { _, _, err := txn.Get(s.ctx, added); return err },
			"scan after Add":      func(txn *Txn) error { return getScanError(txn.Scan(s.ctx, []byte("a"), nil)) },
			"write after Add":     func(txn *Txn) error { return txn.Put(s.ctx, added, nil) },
			"operation after Add": func(txn *Txn) error { return txn.Apply(s.ctx, Add(other, 1), Delete(other)) },
			"zero operation":      func(txn *Txn) error { return txn.Commit(s.ctx, Put(other, nil), Operation{}) },
			"repeated condition over limit": func(txn *Txn) error {
				return txn.Apply(s.ctx, largest, RequireEqual(other, largest.mutation.Value), largest)
			},
			"operations over limit": func(txn *Txn) error { return txn.Apply(s.ctx, largest, largest, largest, largest) },
		} {
			// The scenario expects no request, so a commit of the Add fails the test.
			var refusal error
			err := s.client.Run(s.ctx, func(txn *Txn) error {
				s.requireSuccess(txn.Add(s.ctx, added, 1))
				refusal = execute(txn)
				return nil
			})
			if _, ok := errors.AsType[*InvalidError](refusal); !ok || !errors.Is(err, refusal) {
				s.Errorf("%s: error is %v and Run returned %v, expected one *InvalidError from both", name, refusal, err)
			}
		}
		checkErrorType[*InvalidError](s, s.client.Begin(WithTimeout(-1)).Commit(s.ctx))
	})
}

func TestReadContinuesAfterPrefix(t *testing.T) {
	runScenario(t, func(s *scenario) {
		txn := s.client.Begin()
		s.putRow(txn, "a", "1")
		s.putRow(txn, "x", "1")
		s.expect("p1 statement #1 put(a=1) lock(c) lock(b) lock(a)", newValues(11, "3"))
		s.expect("p1 statement #2 epoch=11 lock(b) lock(a)", newValues(11, "- 1"))
		s.lockKeys(txn, "c b a", "3 - 1")

		s.expect("p1 statement #3 epoch=11 scan(,m)", newRows(11, "", "b"))
		s.expect("p1 statement #4 epoch=11 scan(b,m)", newRows(11, "c=3", ""))
		s.expect("p2 statement #5 put(x=1) scan(m,)", newRows(21, "x=1", ""))
		s.checkRows(txn.Scan(s.ctx, nil, nil), "c=3 x=1")
	})
}

func TestPutCopiesItsArguments(t *testing.T) {
	runScenario(t, func(s *scenario) {
		txn, row := s.client.Begin(), []byte("a1")
		s.requireSuccess(txn.Put(s.ctx, row[:1], row[1:]))
		copy(row, "b2")
		s.expect("p1 commit #1 [1] put(a=1)", newCommitted(9))
		s.requireSuccess(txn.Commit(s.ctx))
	})
}

func TestUnansweredStatementEndsTransaction(t *testing.T) {
	const short, long = 50 * time.Millisecond, time.Hour
	for cause, timeouts := range map[error][2]time.Duration{context.DeadlineExceeded: {short, long}, ErrTimeout: {long, short}} {
		runScenario(t, func(s *scenario) {
			ctx, cancel := context.WithTimeout(s.ctx, timeouts[0])
			defer cancel()
			txn := s.client.Begin(WithTimeout(timeouts[1]))
			s.expect("p1 statement #1 get(a)", nil)
			s.expectAbortOnAllReplicas()
			_, _, err := txn.Get(ctx, []byte("a"))
			s.requireAborted(err, cause)
			s.requireAborted(txn.Commit(s.ctx), cause)
		})
	}
}

func TestRunRollsBackOnApplicationError(t *testing.T) {
	runScenario(t, func(s *scenario) {
		// Only the transaction's own abort causes a rerun.
		expected := &AbortedError{Cause: ErrConflict}
		s.expect("p1 statement #1 lock(a)", newValues(11, "5"))
		s.expect("p1 finish aborted", nil)
		err := s.client.Run(s.ctx, func(txn *Txn) error {
			s.lockKeys(txn, "a", "5")
			return expected
		})
		if !errors.Is(err, expected) {
			s.Errorf("Run = %v, expected %v", err, expected)
		}
	})
}

func TestRenewalsNameOpenTransactionsWithIdleExpiry(t *testing.T) {
	runScenario(t, func(s *scenario) {
		transactions := []*Txn{s.beginPayment(), s.beginPayment(WithoutIdleExpiry()), s.beginPayment()}
		s.SetFallback(func(string, *api.Request) *api.Response { return &api.Response{} })
		time.Sleep(api.LeaseTimeout/2 + time.Millisecond)
		if renewals := s.TakeRenewals(); len(renewals) != 3 || !slices.Equal(renewals[0].RangeBounds, []uint64{1, 2}) {
			s.Errorf("renewals are %v, expected one of the numbers 1 and 2 for each replica", renewals)
		}
		for _, txn := range transactions {
			txn.Rollback()
		}
		time.Sleep(2 * txnclient.RenewalInterval)
		synctest.Wait()
		if !s.client.session.IsIdle() {
			s.Error("renewal task of an idle client is running")
		}
	})
}

func TestScanOfOnePageNeedsNoSnapshot(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.expect("p1 read scan(a,m)", newRows(0, "b=1", ""))
		s.checkRows(s.client.Scan(s.ctx, []byte("a"), []byte("m")), "b=1")
		s.checkRows(s.client.Scan(s.ctx, []byte("a"), []byte("a")), "")
	})
}

func TestScanOfSeveralPagesRestartsInSnapshot(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.expect("p1 read scan(a,e)", newRows(0, "b=old", "c"))
		s.expect("p1 pin", &api.Response{Timestamp: 20})
		s.expect("p1 read @20 scan(a,e)", newRows(0, "b=1", "c"))
		s.expect("p1 read @20 scan(c,e)", newRows(0, "d=2", ""))
		s.expect("p1 unpin", nil)
		s.checkRows(s.client.Scan(s.ctx, []byte("a"), []byte("e")), "b=1 d=2")
	})
}

func TestSnapshotPinsSplitPartsAndReadsAtMaximum(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.expect("p1 pin", s.splitFirstPartition())
		s.expect("p2 pin", &api.Response{Timestamp: 20})
		s.expect("p1/2 pin", &api.Response{Timestamp: 10})
		s.expect("p3/2 pin", &api.Response{Timestamp: 30})
		for _, partition := range []string{"p1/2", "p3/2", "p2"} {
			s.expect(partition+" read @30", &api.Response{})
		}
		snapshot, err := s.client.OpenSnapshot(s.ctx, []byte("b"), []byte("y"))
		s.requireSuccess(err)
		s.expect("p3/2 read @30 scan(g,m)", newRows(0, "g=1", ""))
		s.expect("p2 read @30 scan(m,y)", newRows(0, "x=2", ""))
		s.checkRows(snapshot.Scan(s.ctx, []byte("g"), []byte("y")), "g=1 x=2")
		checkErrorType[*InvalidError](s, getScanError(snapshot.Scan(s.ctx, []byte("g"), nil)))
		_, _, err = snapshot.Get(s.ctx, []byte("a"))
		checkErrorType[*InvalidError](s, err)

		for _, partition := range []string{"p1/2", "p3/2", "p2"} {
			s.expect(partition+" pin", &api.Response{Timestamp: 40})
		}
		if s.requireSuccess(snapshot.Renew(s.ctx)); snapshot.GetTimestamp() != 30 {
			s.Errorf("timestamp after Renew is %d, expected 30", snapshot.GetTimestamp())
		}

		s.expect("p1 unpin", nil)
		s.expect("p3 unpin", nil)
		s.expect("p2 unpin", nil)
		snapshot.Close()
		if _, _, err = snapshot.Get(s.ctx, []byte("c")); !errors.Is(err, ErrSnapshotExpired) {
			s.Errorf("Get after Close = %v, expected %v", err, ErrSnapshotExpired)
		}
	})
}
