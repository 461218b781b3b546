package sim

import (
	"testing"

	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// Node 2 has the promotion of node 3 in its log, and must take its commit from the directory.
func TestFollowerLearnsMissedCommitOfPromotion(t *testing.T) {
	runScript(t, newCatchUpConfig(), func(s *script) {
		s.stopReplica()
		var cut *filter
		limit := s.returnWithBacklog(func() {
			commitIndex := s.getReplicaStatus(1, 1).AppliedIndex
			cut = s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
				return p.to == 2 && message.PartitionId == 1 && message.GetRaft() != nil && decodeRaftMessage(message).GetCommit() > commitIndex
			})
			s.getMachine(3).startProcess()
		})
		s.require(s.getReplicaStatus(1, 2).Route.Partition.HasVoter(3), "node 2 has not heard of the promotion")
		s.getMachine(1).crashProcess(crashKill)
		s.sleepFor(settleDuration)
		s.network.removeFilter(cut)
		s.network.removeFilter(limit)
		s.requireValue(s.store, firstKey, "during the absence")
		s.requireWritable(firstKey)
		s.getMachine(1).startProcess()
	})
}
