package seeds

import (
	"io"
	"testing"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// runZoneSeed puts all nodes into one zone, so that moves have joint quorums beside old and empty disks.
func runZoneSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScenario(seed, trace, func(c *sim.Cluster) {
		r := &sim.RandomRun{Injector: &sim.Injector{Cluster: c}, StressesMembership: true}
		r.DrawWorkload()
		config := r.DrawClusterConfig()
		config.NodeCount, config.Zones = max(config.NodeCount, 4), map[uint64]string{}
		for id := range uint64(config.NodeCount) {
			config.Zones[id+1] = "east"
		}
		r.StartNodes(config)
		c.Network.AddFilter(false, func(p *sim.Packet) bool {
			if message, _ := p.Message.(*peerpb.PeerMessage); message.GetRecoveryReply().GetPartition().IsJoint() {
				c.Counters["recovery_replies_with_joint_quorum"]++
			}
			return false
		})
		r.ConnectClients()
		r.RunWorkloadUnderFaults()
		r.CheckResults()
	})
}

func TestZoneSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runZoneSeed, max(*sim.SeedCount/15, 1), []string{"fault_wiped_disk", "fault_rolled_back_disk"})
}
