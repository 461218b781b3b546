package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// Node 5 has recovered, and is below the reply of the leader. That reply may be ahead of all others, as under
// load, but they reach it later. Node 5 campaigns before a leader is elected, and a second node fails right after that.
func TestThreeOfFiveServeAfterStaggeredFailuresWhileOneIsBelowItsFloor(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewFiveVoterConfig(), 20, func(s *sim.Script) {
		dropEntries := func(minNodeID uint64) *sim.Filter {
			return s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
				hasRows := sim.ClassifyMessage(p.Message) == sim.StepSnapshotOffer || len(message.GetRaft().GetEntries()) > 0
				return message.PartitionId == 1 && p.To >= minNodeID && hasRows
			})
		}
		oldDisk := s.CopyDisk(5)
		s.PutValue([]byte("b"), "before the restart")
		backlog := dropEntries(5)
		s.PutValue(sim.FirstKey, "paid")
		cut := dropEntries(sim.DrawElement[uint64](s.Scheduler, 2, 5))
		_ = s.Store.Put(s.Control.NewTimeoutContext(50*time.Millisecond), []byte("c"), nil) // It may commit later.
		s.GetMachine(5).RestartFrom(sim.DrawElement(s.Scheduler, s.CopyDisk(5), oldDisk))
		s.SleepFor(500 * time.Millisecond)
		s.Network.RemoveFilter(cut)
		s.SleepFor(time.Second)
		s.Require(!s.GetReplicaStatus(1, 5).GetLog().GetIsRecovering(), "node 5 has not finished its recovery")

		hasProbed, leaderID := false, s.LocatePartition(1).LeaderId
		cut = s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			hasProbed = hasProbed || p.From == 5 && message.PartitionId == 1 && message.GetRecoveryProbe() != nil
			return message.PartitionId == 1 && message.GetRaft() != nil
		})
		s.GetMachine(leaderID).CrashProcess(sim.CrashKill)
		for pollCount := 0; !hasProbed; pollCount++ {
			s.Require(pollCount < 400, "node 5 has not probed the other voters: %v", s.GetReplicaStatus(1, 5))
			s.SleepFor(10 * time.Millisecond)
		}
		s.SleepFor(s.DrawDuration(0, 100*time.Millisecond))
		s.GetMachine(leaderID%4 + 1).CrashProcess(sim.CrashKill)
		s.Network.RemoveFilter(cut)
		s.Network.RemoveFilter(backlog)
		s.RequireValue(s.Store, sim.FirstKey, "paid")
	})
}
