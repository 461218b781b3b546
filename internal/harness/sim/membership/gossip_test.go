package membership

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// Nodes 3 and 5 share no partition, and all their neighbours are dead.
func TestDirectorySpreadsPastDeadNeighbours(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		s.GetMachine(5).CrashProcess(sim.CrashKill)
		childID := s.CreateChild([]byte("d"))
		s.SleepFor(sim.SettleDuration)
		deadIDs := []uint64{1, 2, 4, 6}
		for _, id := range deadIDs {
			s.GetMachine(id).CrashProcess(sim.CrashKill)
		}
		s.GetMachine(5).StartProcess()
		s.WaitUntil("node 5 learns of the split", func() error {
			response, err := s.CallNode(5, &api.Request{Body: &api.Request_GetRoutes{GetRoutes: &api.GetRoutes{PartitionId: childID}}})
			if err == nil && len(response.Routes.GetRoutes()) == 0 {
				return fmt.Errorf("it has no route of partition %d", childID)
			}
			return err
		})
		for _, id := range deadIDs {
			s.GetMachine(id).StartProcess()
		}
	})
}

// The loss and the return of a zone each change most descriptors, and every node has all of them.
func TestNodeReceivesFewCopiesOfChangedDescriptors(t *testing.T) {
	t.Parallel()
	const maxCopyCount = 2
	for name, latency := range map[string]time.Duration{"fast peers": time.Millisecond, "slow peers": 100 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			outcome := sim.RunScenario(*sim.FirstSeed, nil, func(c *sim.Cluster) {
				c.MaxEventCount, c.Network.Latency = math.MaxUint64, latency
				r := &sim.ScaleRun{Cluster: c, T: t, PartitionCount: sim.BaselineNodeCount * sim.PartitionsPerNode}
				r.StartFounders(sim.BaselineNodeCount)
				r.WaitForLeaders()
				c.SleepFor(3 * time.Second)
				copyCount := 0
				c.Network.AddFilter(false, func(p *sim.Packet) (isBlocked bool) {
					message, _ := p.Message.(*peerpb.PeerMessage)
					copyCount += len(message.GetDirectoryUpdate().GetPartitions())
					return false
				})
				zone := slices.DeleteFunc(slices.Clone(c.Machines), func(m *sim.Machine) bool { return m.Config.Node.Zone != c.Machines[0].Config.Node.Zone })
				for _, m := range zone {
					m.CrashProcess(sim.CrashPowerLoss)
				}
				c.SleepFor(10 * time.Second)
				for _, m := range zone {
					m.StartProcess()
				}
				c.SleepFor(10 * time.Second)
				changeCount := uint64(0)
				for id := range uint64(r.PartitionCount) {
					expected := c.Machines[0].Process.Node.GetRoute(id + 1).Partition
					changeCount += expected.Generation - 1
					for _, m := range c.Machines {
						actual := m.Process.Node.GetRoute(id + 1).Partition
						c.Require(actual.Generation == expected.Generation, "node %d has the descriptor %v, expected %v", m.ID, actual, expected)
					}
				}
				meanCount := float64(copyCount) / float64(changeCount) / float64(len(c.Machines))
				t.Logf("a node received %.1f copies of each of %d changes", meanCount, changeCount)
				c.Require(changeCount >= uint64(r.PartitionCount) && meanCount <= maxCopyCount, "a node received %.1f copies of each of %d changes, expected at most %d", meanCount, changeCount, maxCopyCount)
			})
			if outcome.Failure != nil {
				t.Fatal(outcome.Failure)
			}
		})
	}
}
