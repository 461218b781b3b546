package membership

import (
	"testing"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// Node 2 has the promotion of node 3 in its log, and must take its commit from the directory.
func TestFollowerLearnsMissedCommitOfPromotion(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewCatchUpConfig(), func(s *sim.Script) {
		s.StopReplica()
		var cut *sim.Filter
		limit := returnWithBacklog(s, func() {
			commitIndex := s.GetReplicaStatus(1, 1).AppliedIndex
			cut = s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
				return p.To == 2 && message.PartitionId == 1 && message.GetRaft() != nil && sim.DecodeRaftMessage(message).GetCommit() > commitIndex
			})
			s.GetMachine(3).StartProcess()
		})
		s.Require(s.GetReplicaStatus(1, 2).Route.Partition.HasVoter(3), "node 2 has not heard of the promotion")
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.SleepFor(sim.SettleDuration)
		s.Network.RemoveFilter(cut)
		s.Network.RemoveFilter(limit)
		s.RequireValue(s.Store, sim.FirstKey, "during the absence")
		s.RequireWritable(sim.FirstKey)
		s.GetMachine(1).StartProcess()
	})
}
