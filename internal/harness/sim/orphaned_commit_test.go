package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
)

func TestWideCommitsThatMissTheirHomeEndAfterAbandonedDelay(t *testing.T) {
	const partitionCount, commitCount, maxPreparedDuration = 200, 12, 3500 * time.Millisecond
	config, keys := newConfigWithPartitions(partitionCount)
	config.loopCount = 1
	runScriptSeeds(t, config, 1, func(s *script) {
		s.requireSuccess("preload the routes", s.store.Preload(s.newContext()))
		// The client can then neither prepare the home nor learn the outcome.
		blocker := s.network.addFilter(false, func(p *packet) bool {
			request, _ := p.message.(*api.Request)
			return request.GetPartitionId() == 1 && request.GetAcquirePermits() == nil
		})
		for range commitCount {
			s.control.startTask(func() error {
				return s.store.Begin().Commit(s.control.newTimeoutContext(time.Second), newIncrements(keys)...)
			})
		}
		s.sleepFor(maxPreparedDuration)
		expectedCount := uint64(commitCount * (len(keys) - 1))
		abortCount := s.sumNodeMetric(metrics.ResolvedAborts.GetName())
		s.require(abortCount == expectedCount, "%d participants have aborted after %v, expected %d", abortCount, maxPreparedDuration, expectedCount)
		s.network.removeFilter(blocker)
	})
}
