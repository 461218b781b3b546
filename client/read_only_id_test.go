package client

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
)

func TestIDIsZeroAfterUnrecordedCommit(t *testing.T) {
	for _, isIDRequested := range []bool{false, true} {
		runScenario(t, func(s *scenario) {
			s.SetFallback(func(_ string, request *api.Request) *api.Response {
				if request.GetCommit() != nil {
					return newCommitted(0)
				}
				return newValues(11, "1")
			})
			txn, expected := s.client.Begin(), TransactionID{}
			if s.lockKeys(txn, "a", "1"); isIDRequested {
				expected = txn.ID()
			}
			if s.requireSuccess(txn.Commit(s.ctx)); txn.ID() != expected {
				s.Errorf("ID is %s, expected %s", txn.ID(), expected)
			}
		})
	}
}
