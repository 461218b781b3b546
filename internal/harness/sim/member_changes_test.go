package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// failoverTimeout covers the detection of a failure and a few elections, but no demotion.
const failoverTimeout = 4 * time.Second

// cutLink loses all packets between two nodes.
func (s *script) cutLink(firstID, secondID uint64) *filter {
	return s.network.addFilter(false, func(p *packet) bool { return p.involvesEndpoint(firstID) && p.involvesEndpoint(secondID) })
}

// omitChangeTerms makes the descriptors that nodes send each other look like those of a leader of
// format version 2. A packet is encoded before it is filtered, so only its repetition gets through.
func (s *script) omitChangeTerms() *filter {
	return s.dropPeerMessages(func(_ *packet, message *peerpb.PeerMessage) (hadTerm bool) {
		partitions := []*api.Descriptor{message.GetPartition(), message.GetRecoveryReply().GetPartition()}
		for _, partition := range append(partitions, message.GetDirectoryUpdate().GetPartitions()...) {
			if partition.GetId() == 1 && partition.ChangeTerm != 0 {
				partition.ChangeTerm, hadTerm = 0, true
			}
		}
		return hadTerm
	})
}

func (s *script) requireWritable(key []byte) {
	s.requireSuccess("put "+string(key), s.store.Put(s.control.newTimeoutContext(failoverTimeout), key, []byte("written")))
}

func TestMissedSplitsNeedNoAnswerFromDeadVoter(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		s.transferLeader(api.MetadataPartitionID, 1)
		// The directory of node 2 learns of both splits before its replica does.
		cut := s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool { return p.to == 2 && message.PartitionId != 0 })
		for _, key := range []string{"b", "c"} {
			_, err := s.admin.SplitPartition(s.newContext(), []byte(key))
			s.requireSuccess("split", err)
		}
		s.sleepFor(time.Second)
		s.getMachine(3).crashProcess(crashKill)
		s.network.removeFilter(cut)
		for _, key := range []string{"a", "b", "c"} {
			s.requireWritable([]byte(key))
		}
	})
}

// startFollowerMove moves a follower's replica of partition 1, which node 1 leads, and returns
// the index that the removal of the source will have.
func (s *script) startFollowerMove() (sourceID, removalIndex uint64) {
	partition := s.locatePartition(1).Partition
	sourceID, destinationID := partition.Voters[2], slices.DeleteFunc(s.listOtherNodes(0), partition.HasReplica)[0]
	s.putValue([]byte("b"), "before the move")
	// The move logs an addition, a promotion and the removal.
	removalIndex = s.getReplicaStatus(1, 1).AppliedIndex + 3
	_, err := s.admin.MoveReplica(s.newContext(), 1, sourceID, destinationID)
	s.requireSuccess("move", err)
	return sourceID, removalIndex
}

// stopLeaderAtEndOfMove kills node 1 when only the source has the commit index of its removal.
func (s *script) stopLeaderAtEndOfMove() {
	sourceID, removalIndex := s.startFollowerMove()
	cut := s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
		return p.to != sourceID && message.PartitionId == 1 && decodeRaftMessage(message).GetCommit() >= removalIndex
	})
	s.waitForMetric("replicas_removed")
	s.getMachine(1).crashProcess(crashKill)
	s.network.removeFilter(cut)
}

func TestPartitionSurvivesLeaderFailureAtEndOfMove(t *testing.T) {
	config := newScriptConfig()
	config.nodeCount = 4
	for _, config.formatVersion = range []uint32{2, api.LatestFormatVersion} {
		runScript(t, config, func(s *script) {
			s.stopLeaderAtEndOfMove()
			s.requireWritable(firstKey)
			s.requireValue(s.store, []byte("b"), "before the move")
		})
	}
}

func TestOperatorResumesPartitionWhoseFollowersMissedCommitOfRemoval(t *testing.T) {
	config := newScriptConfig()
	config.nodeCount = 4
	runScript(t, config, func(s *script) {
		omission := s.omitChangeTerms()
		s.stopLeaderAtEndOfMove()
		s.sleepFor(settleDuration)
		detail := s.getReplicaStatus(1, 2).GetDetail()
		s.require(strings.Contains(detail, "partition recover --lost-nodes 1"), "the detail is %q, expected it to name the command", detail)
		s.require(!s.recoverPartitions(1).HasLoss(), "the plan has a loss, expected none")
		s.requireValue(s.store, []byte("b"), "before the move")
		s.network.removeFilter(omission)
		s.sleepFor(settleDuration)
		s.getMachine(1).restartFrom(newDiskImage())
	})
}

// A candidate wins with the vote of the source, which only then hears of its removal from node 1.
func TestLeaderElectedByRemovedVoterServes(t *testing.T) {
	config := newScriptConfig()
	config.nodeCount, config.settings.DeadTimeout = 4, time.Hour
	runScript(t, config, func(s *script) {
		var sourceID, removalIndex uint64
		isCommitted := false
		isolation := s.network.addFilter(false, func(p *packet) bool {
			message, _ := p.message.(*peerpb.PeerMessage)
			isCommitted = isCommitted || removalIndex != 0 && message.GetPartitionId() == 1 && decodeRaftMessage(message).GetCommit() >= removalIndex
			return isCommitted && p.involvesEndpoint(1) && message.GetPartition() == nil
		})
		delay := s.network.addFilter(true, func(p *packet) bool { return isCommitted && p.from == 1 })
		hasNewLeader := false
		cut := s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
			if !isCommitted || message.PartitionId != 1 || message.GetRaft() == nil {
				return false
			}
			kind := decodeRaftMessage(message).GetType()
			hasNewLeader = hasNewLeader || kind == raftpb.MsgApp
			return p.to == sourceID && kind == raftpb.MsgApp || p.from == sourceID && kind == raftpb.MsgPreVote
		})
		sourceID, removalIndex = s.startFollowerMove()
		s.sleepFor(3 * time.Second)
		s.require(hasNewLeader, "partition 1 has no new leader")
		s.network.removeFilter(delay)
		s.waitForMetric("replicas_removed")
		s.network.removeFilter(cut)
		s.requireWritable(firstKey)
		s.network.removeFilter(isolation)
	})
}

// Expected to fail: node 1 must get a copy of the child.
func TestKnownIssueChildBehindBlockedParentHasTwoCopies(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		s.putValue(firstKey, "before the split")
		childID, cut := s.splitWithoutNode1()
		s.sleepFor(livenessTimeout)
		status := s.getReplicaStatus(childID, 1)
		s.expectKnownIssue(status.GetAppliedIndex() == 0, status)
		s.network.removeFilter(cut)
	})
}
