package recovery

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// The leader of partition 1 and of the metadata partition loses power. Only the stopping node has its last entry.
func TestNodeThatWinsElectionAfterItsDrainStoresReceipt(t *testing.T) {
	t.Parallel()
	config := newDefaultFiveNodeConfig()
	config.KeepsReceipts = true
	for stopDelay := 800 * time.Millisecond; stopDelay <= 2*time.Second; stopDelay += 100 * time.Millisecond {
		t.Run(fmt.Sprint(stopDelay), func(t *testing.T) {
			sim.RunScriptSeeds(t, config, 1, func(s *sim.Script) {
				voterIDs := s.LocatePartition(1).Partition.Voters
				crashed, stopped := s.GetMachine(voterIDs[0]), s.GetMachine(voterIDs[1])
				s.TransferLeader(api.MetadataPartitionID, crashed.ID)
				s.RequireSuccess("drain", s.Admin.DrainNodes(s.NewContext(), []uint64{stopped.ID}))
				s.Network.GetDelay = func(route sim.Link) time.Duration {
					if route.InvolvesEndpoint(crashed.ID) && route.InvolvesEndpoint(stopped.ID) {
						return 0
					}
					return 90 * time.Millisecond
				}
				s.SleepFor(2 * time.Second)
				cut := s.Network.AddFilter(false, func(p *sim.Packet) bool { return p.From == crashed.ID && p.To == voterIDs[2] })
				s.PutValue(sim.FirstKey, "paid")
				crashed.CrashProcess(sim.CrashPowerLoss)
				s.Network.RemoveFilter(cut)
				s.SleepFor(stopDelay)
				stopped.TerminateProcess(func() {})
				s.SleepFor(2 * sim.SettleDuration)
				s.Network.GetDelay = nil
				stopped.StartProcess()
				s.RequireValue(s.Store, sim.FirstKey, "paid")
			})
		})
	}
}
