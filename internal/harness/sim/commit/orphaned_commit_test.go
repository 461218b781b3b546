package commit

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestWideCommitsThatMissTheirHomeEndAfterAbandonedDelay(t *testing.T) {
	t.Parallel()
	const partitionCount, commitCount, maxPreparedDuration = 200, 12, 3500 * time.Millisecond
	config, keys := sim.NewConfigWithPartitions(partitionCount)
	config.LoopCount = 1
	sim.RunScriptSeeds(t, config, 1, func(s *sim.Script) {
		s.RequireSuccess("preload the routes", s.Store.Preload(s.NewContext()))
		// The client can then neither prepare the home nor learn the outcome.
		blocker := s.Network.AddFilter(false, func(p *sim.Packet) bool {
			request, _ := p.Message.(*api.Request)
			return request.GetPartitionId() == 1 && request.GetAcquirePermits() == nil
		})
		for range commitCount {
			s.Control.StartTask(func() error {
				return s.Store.Begin().Commit(s.Control.NewTimeoutContext(time.Second), sim.NewIncrements(keys)...)
			})
		}
		s.SleepFor(maxPreparedDuration)
		expectedCount := uint64(commitCount * (len(keys) - 1))
		abortCount := s.SumNodeMetric(metrics.ResolvedAborts.GetName())
		s.Require(abortCount == expectedCount, "%d participants have aborted after %v, expected %d", abortCount, maxPreparedDuration, expectedCount)
		s.Network.RemoveFilter(blocker)
	})
}
