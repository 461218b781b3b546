package membership

import (
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// Nodes 4 and 5 return, are promoted early, and fail again before they have received an entry. Node 3 then
// restarts, perhaps with an old or empty disk, which needs their demotion.
func TestTwoDeadLaggingVotersAreDemoted(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewFiveVoterConfig(), 6, func(s *sim.Script) {
		oldDisk, absent := s.CopyDisk(3), s.Machines[3:]
		crashBoth := func() {
			for _, m := range absent {
				m.CrashProcess(sim.CrashKill)
			}
			s.WaitForVoterCount(1, api.ReplicaCount)
		}
		crashBoth()
		s.PutValue(sim.FirstKey, "paid")
		for range 8 {
			s.PutValue([]byte("b"), strings.Repeat("x", 1<<20))
		}
		cut := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			hasRows := sim.ClassifyMessage(p.Message) == sim.StepSnapshotOffer || len(message.GetRaft().GetEntries()) > 0
			return message.PartitionId == 1 && p.To >= 4 && hasRows
		})
		for _, m := range absent {
			m.StartProcess()
		}
		s.SleepFor(3 * time.Second)
		status := s.GetReplicaStatus(1, s.LocatePartition(1).LeaderId)
		s.Require(len(status.LaggingVoters) == 2, "the leader's status is %v, expected two lagging voters", status)
		crashBoth()
		s.SleepFor(time.Second)
		s.GetMachine(3).RestartFrom(sim.DrawElement(s.Scheduler, s.CopyDisk(3), oldDisk, sim.NewDiskImage()))
		s.RequireValue(s.Store, sim.FirstKey, "paid")
		s.RequireWritable(sim.FirstKey)
		s.Network.RemoveFilter(cut)
	})
}
