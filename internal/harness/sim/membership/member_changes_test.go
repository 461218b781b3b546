package membership

import (
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// omitChangeTerms makes the descriptors that nodes send each other look like those of a leader of
// format version 2. A packet is encoded before it is filtered, so only its repetition gets through.
func omitChangeTerms(s *sim.Script) *sim.Filter {
	return s.DropPeerMessages(func(_ *sim.Packet, message *peerpb.PeerMessage) (hadTerm bool) {
		partitions := []*api.Descriptor{message.GetPartition(), message.GetRecoveryReply().GetPartition()}
		for _, partition := range append(partitions, message.GetDirectoryUpdate().GetPartitions()...) {
			if partition.GetId() == 1 && partition.ChangeTerm != 0 {
				partition.ChangeTerm, hadTerm = 0, true
			}
		}
		return hadTerm
	})
}

func TestMissedSplitsNeedNoAnswerFromDeadVoter(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.TransferLeader(api.MetadataPartitionID, 1)
		// The directory of node 2 learns of both splits before its replica does.
		cut := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool { return p.To == 2 && message.PartitionId != 0 })
		for _, key := range []string{"b", "c"} {
			_, err := s.Admin.SplitPartition(s.NewContext(), []byte(key))
			s.RequireSuccess("split", err)
		}
		s.SleepFor(time.Second)
		s.GetMachine(3).CrashProcess(sim.CrashKill)
		s.Network.RemoveFilter(cut)
		for _, key := range []string{"a", "b", "c"} {
			s.RequireWritable([]byte(key))
		}
	})
}

// startFollowerMove moves a follower's replica of partition 1, which node 1 leads, and returns
// the index that the removal of the source will have.
func startFollowerMove(s *sim.Script) (sourceID, removalIndex uint64) {
	partition := s.LocatePartition(1).Partition
	sourceID, destinationID := partition.Voters[2], slices.DeleteFunc(s.ListOtherNodes(0), partition.HasReplica)[0]
	s.PutValue([]byte("b"), "before the move")
	// The move logs an addition, a promotion and the removal.
	removalIndex = s.GetReplicaStatus(1, 1).AppliedIndex + 3
	_, err := s.Admin.MoveReplica(s.NewContext(), 1, sourceID, destinationID)
	s.RequireSuccess("move", err)
	return sourceID, removalIndex
}

// stopLeaderAtEndOfMove kills node 1 when only the source has the commit index of its removal.
func stopLeaderAtEndOfMove(s *sim.Script) {
	sourceID, removalIndex := startFollowerMove(s)
	cut := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
		return p.To != sourceID && message.PartitionId == 1 && sim.DecodeRaftMessage(message).GetCommit() >= removalIndex
	})
	s.WaitForMetric("replicas_removed")
	s.GetMachine(1).CrashProcess(sim.CrashKill)
	s.Network.RemoveFilter(cut)
}

func TestPartitionSurvivesLeaderFailureAtEndOfMove(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.NodeCount = 4
	for _, config.FormatVersion = range []uint32{format.MinVersion, format.LatestVersion} {
		sim.RunScript(t, config, func(s *sim.Script) {
			stopLeaderAtEndOfMove(s)
			s.RequireWritable(sim.FirstKey)
			s.RequireValue(s.Store, []byte("b"), "before the move")
		})
	}
}

func TestOperatorResumesPartitionWhoseFollowersMissedCommitOfRemoval(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.NodeCount = 4
	sim.RunScript(t, config, func(s *sim.Script) {
		omission := omitChangeTerms(s)
		stopLeaderAtEndOfMove(s)
		s.SleepFor(sim.SettleDuration)
		detail := s.GetReplicaStatus(1, 2).GetDetail()
		s.Require(strings.Contains(detail, "partition recover --lost-nodes 1"), "the detail is %q, expected it to name the command", detail)
		s.Require(!s.RecoverPartitions(1).HasLoss(), "the plan has a loss, expected none")
		s.RequireValue(s.Store, []byte("b"), "before the move")
		s.Network.RemoveFilter(omission)
		s.SleepFor(sim.SettleDuration)
		s.GetMachine(1).RestartFrom(sim.NewDiskImage())
	})
}

// A candidate wins with the vote of the source, which only then hears of its removal from node 1.
func TestLeaderElectedByRemovedVoterServes(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.NodeCount, config.Settings.DeadTimeout = 4, time.Hour
	sim.RunScript(t, config, func(s *sim.Script) {
		var sourceID, removalIndex uint64
		isCommitted := false
		isolation := s.Network.AddFilter(false, func(p *sim.Packet) bool {
			message, _ := p.Message.(*peerpb.PeerMessage)
			isCommitted = isCommitted || removalIndex != 0 && message.GetPartitionId() == 1 && sim.DecodeRaftMessage(message).GetCommit() >= removalIndex
			return isCommitted && p.InvolvesEndpoint(1) && message.GetPartition() == nil
		})
		delay := s.Network.AddFilter(true, func(p *sim.Packet) bool { return isCommitted && p.From == 1 })
		hasNewLeader := false
		cut := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			if !isCommitted || message.PartitionId != 1 || message.GetRaft() == nil {
				return false
			}
			kind := sim.DecodeRaftMessage(message).GetType()
			hasNewLeader = hasNewLeader || kind == raftpb.MsgApp
			return p.To == sourceID && kind == raftpb.MsgApp || p.From == sourceID && kind == raftpb.MsgPreVote
		})
		sourceID, removalIndex = startFollowerMove(s)
		s.SleepFor(3 * time.Second)
		s.Require(hasNewLeader, "partition 1 has no new leader")
		s.Network.RemoveFilter(delay)
		s.WaitForMetric("replicas_removed")
		s.Network.RemoveFilter(cut)
		s.RequireWritable(sim.FirstKey)
		s.Network.RemoveFilter(isolation)
	})
}

// Expected to fail: node 1 must get a copy of the child.
func TestKnownIssueChildBehindBlockedParentHasTwoCopies(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		s.PutValue(sim.FirstKey, "before the split")
		childID, cut := s.SplitWithoutNode1()
		s.SleepFor(sim.LivenessTimeout)
		status := s.GetReplicaStatus(childID, 1)
		s.ExpectKnownIssue(status.GetAppliedIndex() == 0, status)
		s.Network.RemoveFilter(cut)
	})
}
