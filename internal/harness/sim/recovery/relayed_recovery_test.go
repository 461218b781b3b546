package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// Only node 1 still has the commit, and node 2 hears of it only through node 3.
func TestRelayedRecoveryOfLostDiskCastsNoVoteBeforeCatchUp(t *testing.T) {
	t.Parallel()
	images := map[string]func(*sim.Script) *sim.DiskImage{
		"old disk":   func(s *sim.Script) *sim.DiskImage { return s.CopyDisk(2) },
		"empty disk": func(*sim.Script) *sim.DiskImage { return sim.NewDiskImage() },
	}
	for name, getImage := range images {
		t.Run(name, func(t *testing.T) {
			sim.RunScriptSeeds(t, newOldDiskConfig(), 2, func(s *sim.Script) {
				image := getImage(s)
				appends := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
					return p.To == 3 && message.PartitionId == 1 && (len(message.GetRaft().GetEntries()) > 0 || message.GetSnapshotOffer() != nil)
				})
				s.PutValue(sim.FirstKey, "acknowledged")
				cut := s.CutLink(1, 2)
				s.GetMachine(2).RestartFrom(image)
				s.SleepFor(3 * time.Second)
				recoveryCount := s.GetMachine(2).Process.Node.GetMetrics().Get(metrics.Recoveries)
				s.Require(recoveryCount == 3, "node 2 has recovered %d replicas, expected 3", recoveryCount)
				s.GetMachine(1).CrashProcess(sim.CrashKill)
				s.Network.RemoveFilter(appends)
				s.Network.RemoveFilter(cut)
				value, _, err := s.Store.Get(s.Control.NewTimeoutContext(sim.FailoverTimeout), sim.FirstKey)
				s.Require(err != nil, "get returned %q without node 1, expected an error", value)
				s.GetMachine(1).StartProcess()
				s.RequireValue(s.Store, sim.FirstKey, "acknowledged")
			})
		})
	}
}
