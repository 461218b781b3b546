package commit

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestRollbackAfterChainedSplitsCostsMessagesPerChild(t *testing.T) {
	t.Parallel()
	const splitCount, maxMessagesPerChild = 100, 30
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 2, func(s *sim.Script) {
		lastKey, txn := []byte("l"), s.Store.Begin()
		_, err := txn.GetManyForUpdate(s.NewContext(), sim.FirstKey, lastKey)
		s.RequireSuccess("lock two keys", err)
		for index := range splitCount {
			_, err := s.Admin.SplitPartition(s.NewContext(), fmt.Appendf(nil, "b%03d", index))
			s.RequireSuccess("split", err)
		}
		// Only the forwarded rollback can release the last child's lock in time.
		releases := s.Network.AddFilter(false, func(p *sim.Packet) bool {
			request, _ := p.Message.(*api.Request)
			return request.GetRelease() != nil || request.GetFinish() != nil && request.PartitionId != 1
		})
		t.Log(s.LimitPeerMessages(splitCount*maxMessagesPerChild, func() {
			txn.Rollback()
			s.SleepFor(time.Second)
		}), "messages")
		s.RequireMaxDuration("a put on the last child", 200*time.Millisecond, func() { s.PutValue(lastKey, "free") })
		s.Network.RemoveFilter(releases)
	})
}
