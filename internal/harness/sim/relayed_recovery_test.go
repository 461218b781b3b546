package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// Only node 1 still has the commit, and node 2 hears of it only through node 3.
func TestRelayedRecoveryOfLostDiskCastsNoVoteBeforeCatchUp(t *testing.T) {
	images := map[string]func(*script) *diskImage{
		"old disk":   func(s *script) *diskImage { return s.copyDisk(2) },
		"empty disk": func(*script) *diskImage { return newDiskImage() },
	}
	for name, getImage := range images {
		t.Run(name, func(t *testing.T) {
			runScriptSeeds(t, newOldDiskConfig(), 2, func(s *script) {
				image := getImage(s)
				appends := s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
					return p.to == 3 && message.PartitionId == 1 && (len(message.GetRaft().GetEntries()) > 0 || message.GetSnapshotOffer() != nil)
				})
				s.putValue(firstKey, "acknowledged")
				cut := s.cutLink(1, 2)
				s.getMachine(2).restartFrom(image)
				s.sleepFor(3 * time.Second)
				recoveryCount := s.getMachine(2).process.node.GetMetrics().Get(metrics.Recoveries)
				s.require(recoveryCount == 3, "node 2 has recovered %d replicas, expected 3", recoveryCount)
				s.getMachine(1).crashProcess(crashKill)
				s.network.removeFilter(appends)
				s.network.removeFilter(cut)
				value, _, err := s.store.Get(s.control.newTimeoutContext(failoverTimeout), firstKey)
				s.require(err != nil, "get returned %q without node 1, expected an error", value)
				s.getMachine(1).startProcess()
				s.requireValue(s.store, firstKey, "acknowledged")
			})
		})
	}
}
