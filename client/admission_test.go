package client

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/router"
)

// fillAdmission overloads a partition, and leaves calls to it unanswered until the
// router sheds further ones. The caller must close the batch.
func (s *scenario) fillAdmission(partitionID uint64) *router.Batch {
	batch := s.client.router.NewBatch()
	startCall := func() {
		batch.Start(&router.Call{Request: router.NewLocateRequest(partitionID), Shedding: router.ShedAlways})
	}
	s.SetFallback(func(string, *api.Request) *api.Response { return overloaded })
	startCall()
	_, err := batch.Wait(s.ctx)
	s.requireSuccess(err)
	s.SetFallback(func(string, *api.Request) *api.Response { return nil })
	for s.client.router.CheckAdmission(partitionID) == nil {
		startCall()
	}
	return batch
}

func TestRefusedTransactionNeitherSendsNorRegisters(t *testing.T) {
	first, second := []byte("a"), []byte("x")
	testCases := []struct {
		name    string
		execute func(*scenario, *Txn) error
	}{
		{"read of both partitions", func(s *scenario, txn *Txn) error {
			_, err := txn.GetManyForUpdate(s.ctx, first, second)
			return err
		}},
		{"commit on the full partition", func(s *scenario, txn *Txn) error { return txn.Commit(s.ctx, Delete(second)) }},
		{"commit on both partitions", func(s *scenario, txn *Txn) error { return txn.Commit(s.ctx, Delete(first), Delete(second)) }},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				defer s.fillAdmission(2).Close()
				s.SetFallback(func(_ string, request *api.Request) *api.Response {
					s.Errorf("the client sent %v, expected no request", request)
					return conflicted
				})
				checkErrorType[*OverloadedError](s, testCase.execute(s, s.client.Begin()))
				if s.client.renewer.isRunning {
					s.Error("the transaction registered for renewal, expected no use of the renewer's mutex")
				}
			})
		})
	}
}

func TestFullPartitionDoesNotRefuseStartedTransaction(t *testing.T) {
	runScenario(t, func(s *scenario) {
		defer s.fillAdmission(2).Close()
		s.expect("p1 statement #1 lock(a)", newValues(11, "5"))
		s.expect("p2 statement #2 lock(x)", newValues(12, "6"))
		txn := s.client.Begin()
		s.lockKeys(txn, "a", "5")
		s.lockKeys(txn, "x", "6")
	})
}

// A call that waited for the renewer before its admission would not count toward the limit.
func TestCallIsAdmittedBeforeItRegisters(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.SetFallback(func(string, *api.Request) *api.Response {
			if count := len(s.client.renewer.registrations); count != 0 {
				s.Errorf("%d registrations precede the first request, expected 0", count)
			}
			return newValues(11, "5")
		})
		s.lockKeys(s.client.Begin(), "a", "5")
		if count := len(s.client.renewer.registrations); count != 1 {
			s.Errorf("the transaction has %d registrations, expected 1", count)
		}
	})
}
