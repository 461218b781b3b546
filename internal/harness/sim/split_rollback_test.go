package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

func TestRollbackAfterChainedSplitsCostsMessagesPerChild(t *testing.T) {
	const splitCount, maxMessagesPerChild = 100, 30
	runScriptSeeds(t, newScriptConfig(), 2, func(s *script) {
		lastKey, txn := []byte("l"), s.store.Begin()
		_, err := txn.GetManyForUpdate(s.newContext(), firstKey, lastKey)
		s.requireSuccess("lock two keys", err)
		for index := range splitCount {
			_, err := s.admin.SplitPartition(s.newContext(), fmt.Appendf(nil, "b%03d", index))
			s.requireSuccess("split", err)
		}
		// Only the forwarded rollback can release the last child's lock in time.
		releases := s.network.addFilter(false, func(p *packet) bool {
			request, _ := p.message.(*api.Request)
			return request.GetRelease() != nil || request.GetFinish() != nil && request.PartitionId != 1
		})
		t.Log(s.limitPeerMessages(splitCount*maxMessagesPerChild, func() {
			txn.Rollback()
			s.sleepFor(time.Second)
		}), "messages")
		s.requireMaxDuration("a put on the last child", 200*time.Millisecond, func() { s.putValue(lastKey, "free") })
		s.network.removeFilter(releases)
	})
}
