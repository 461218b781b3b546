package sim

import (
	"testing"
	"time"
)

// A loop needs several ticks to handle one message for each of its replicas.
func TestPauseOfNodeWithManyReplicasCausesNoRetryStorm(t *testing.T) {
	const partitionCount, cpuSlowdown, maxMessagesPerPartition = 3000, 10, 150
	config, keys := newConfigWithPartitions(partitionCount)
	runScriptSeeds(t, config, 1, func(s *script) {
		s.sleepFor(2 * time.Second)
		setSlowdown := func(slowdown int) {
			for _, m := range s.machines {
				m.cpuSlowdown = slowdown
			}
		}
		setSlowdown(cpuSlowdown)
		defer setSlowdown(0)
		t.Log(s.limitPeerMessages(partitionCount*maxMessagesPerPartition, func() {
			pause := s.network.addFilter(true, func(p *packet) bool { return p.involvesEndpoint(1) })
			s.sleepFor(2 * time.Second)
			s.network.removeFilter(pause)
			s.sleepFor(15 * time.Second)
		}), "messages")
		for index := 0; index < partitionCount; index += partitionCount / 20 {
			s.requireMaxDuration("a put", 500*time.Millisecond, func() { s.putValue(keys[index], "served") })
		}
	})
}
