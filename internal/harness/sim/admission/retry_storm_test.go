package admission

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// A loop needs several ticks to handle one message for each of its replicas.
func TestPauseOfNodeWithManyReplicasCausesNoRetryStorm(t *testing.T) {
	t.Parallel()
	const partitionCount, cpuSlowdown, maxMessagesPerPartition = 3000, 10, 150
	config, keys := sim.NewConfigWithPartitions(partitionCount)
	sim.RunScriptSeeds(t, config, 1, func(s *sim.Script) {
		s.SleepFor(2 * time.Second)
		setSlowdown := func(slowdown int) {
			for _, m := range s.Machines {
				m.CPUSlowdown = slowdown
			}
		}
		setSlowdown(cpuSlowdown)
		defer setSlowdown(0)
		t.Log(s.LimitPeerMessages(partitionCount*maxMessagesPerPartition, func() {
			pause := s.Network.AddFilter(true, func(p *sim.Packet) bool { return p.InvolvesEndpoint(1) })
			s.SleepFor(2 * time.Second)
			s.Network.RemoveFilter(pause)
			s.SleepFor(15 * time.Second)
		}), "messages")
		for index := 0; index < partitionCount; index += partitionCount / 20 {
			s.RequireMaxDuration("a put", 500*time.Millisecond, func() { s.PutValue(keys[index], "served") })
		}
	})
}
