package recovery

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// Node 4 has uncommitted entries, and the rolled-back nodes 2 and 3 elect it in the term that node 1 has led.
// Node 1 has applied exactly as far as the first entry of that term on node 4, so the positions agree.
func TestOmittedVoterReportsDivergenceAtFirstEntryOfTerm(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewFiveVoterConfig(), 10, func(s *sim.Script) {
		candidateID := uint64(1)
		getLastIndex := func(nodeID uint64) uint64 { return s.GetReplicaStatus(1, nodeID).Log.Last.Index }
		s.TransferLeader(1, 4)
		s.SleepFor(time.Second)
		oldDisks := []*sim.DiskImage{s.CopyDisk(2), s.CopyDisk(3)}
		campaigns := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			kind := sim.DecodeRaftMessage(message).GetType()
			return message.PartitionId == 1 && p.From != candidateID && (kind == raftpb.MsgPreVote || kind == raftpb.MsgApp)
		})
		s.GetMachine(5).CrashProcess(sim.CrashKill)
		writer := s.Control.ConnectClient(s.GetClientConfig())
		for index := range 3 {
			_ = writer.Put(s.Control.NewTimeoutContext(50*time.Millisecond), fmt.Append(nil, "b", index), nil) // It cannot commit.
		}
		writer.Close()
		s.SleepFor(100 * time.Millisecond)
		firstIndex := getLastIndex(4) + 1
		s.GetMachine(4).CrashProcess(sim.CrashKill)
		for s.PutValue(sim.FirstKey, "paid"); getLastIndex(1) < firstIndex; {
			s.PutValue(sim.FirstKey, "paid")
		}
		s.SleepFor(time.Second)
		s.Require(getLastIndex(1) == firstIndex, "the log of node 1 ends at %d, expected %d", getLastIndex(1), firstIndex)
		for _, m := range s.Machines[:3] {
			m.CrashProcess(sim.CrashKill)
		}
		clear(s.Leaders)
		candidateID = 4
		// The other partitions have evidence against the old disks, which would block partition 1.
		evidence := s.DropPeerMessages(func(_ *sim.Packet, message *peerpb.PeerMessage) bool {
			return message.PartitionId != 1 && (message.GetRecoveryProbe() != nil || message.GetRecoveryReply() != nil || message.GetRecoveryRelay() != nil)
		})
		s.GetMachine(2).RestartFrom(oldDisks[0])
		s.GetMachine(3).RestartFrom(oldDisks[1])
		s.GetMachine(4).StartProcess()
		s.GetMachine(5).StartProcess()
		s.PutValue([]byte("c"), "later")
		s.Network.RemoveFilter(evidence)
		s.Network.RemoveFilter(campaigns)
		// The first append of node 4 would contradict an entry of node 1. Those of a later leader do not.
		s.TransferLeader(1, 5)
		s.GetMachine(1).StartProcess()
		s.RequireLossReported(sim.FirstKey)
		s.AcceptReportedLoss()
	})
}
