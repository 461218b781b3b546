package client

import (
	"errors"
	"testing"
)

func TestCallAfterCommitReportsTheCommit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.expect("p1 commit #1 [1] put(a=1)", newCommitted(9))
		err := s.client.Run(s.ctx, func(txn *Txn) error {
			s.requireSuccess(txn.Commit(s.ctx, Put([]byte("a"), []byte("1"))))
			_, _, err := txn.Get(s.ctx, []byte("a"))
			return err
		})
		if !errors.Is(err, ErrCommitted) || errors.As(err, new(*InvalidError)) {
			s.Errorf("error is %v, expected %v", err, ErrCommitted)
		}
	})
}
