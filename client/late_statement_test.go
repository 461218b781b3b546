package client

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

func TestReadOnlyCommitIsLoggedAfterResentFirstStatement(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.Expect(
			step{Request: "n1 p1 statement #1 lock(a)", IsDisconnected: true},
			step{Request: "n2 p1 statement #1 lock(a)", Response: newValues(11, "5")},
			step{Request: "n2 p1 commit #2 epoch=11 [1]", Response: newCommitted(0)},
		)
		txn := s.client.Begin()
		s.lockKeys(txn, "a", "5")
		s.requireSuccess(txn.Commit(s.ctx))
		s.requireIdleReleaser(time.Second)
	})
}

// Expected to fail: the release on partition 2 must be fenced, since its statement may still arrive.
func TestKnownIssueRefusedTransactionDoesNotFenceLateStatement(t *testing.T) {
	runScenario(t, func(s *scenario) {
		fencedCount, unfencedCount := 0, 0
		s.SetFallback(func(_ string, request *api.Request) *api.Response {
			switch release := request.GetRelease(); {
			case release != nil:
				if request.PartitionId == 2 {
					fencedCount, unfencedCount = fencedCount+len(release.FencedIds), unfencedCount+len(release.TransactionIds)
				}
				return acknowledged
			case request.PartitionId == 1 && request.GetFinish() == nil:
				return overloaded
			}
			return nil
		})
		if _, err := s.client.Begin().GetManyForUpdate(s.ctx, []byte("a"), []byte("x")); err == nil {
			s.Fatal("GetManyForUpdate succeeded, expected a refusal")
		}
		s.requireIdleReleaser(time.Second)
		if fencedCount != 0 || unfencedCount != 1 {
			s.Errorf("partition 2 got %d fenced and %d unfenced releases, expected the known issue: 0 and 1", fencedCount, unfencedCount)
		}
	})
}
