package client

import (
	"testing"
	"time"
)

func TestReadOnlyCommitFencesResentFirstStatement(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.Expect(
			step{Request: "n1 p1 statement #1 lock(a)", IsDisconnected: true},
			step{Request: "n2 p1 statement #1 lock(a)", Response: newValues(11, "5")},
			step{Request: "n2 p1 commit #2 epoch=11 read_only [1]", Response: newCommitted(0)},
			step{Request: "n2 p1 release fenced x1", Response: acknowledged},
		)
		txn := s.client.Begin()
		s.lockKeys(txn, "a", "5")
		s.requireSuccess(txn.Commit(s.ctx))
		s.requireIdleReleaser(time.Second)
	})
}
