package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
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
	return s.dropPeerMessages(func(_ *packet, message *api.PeerMessage) (hadTerm bool) {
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
		cut := s.dropPeerMessages(func(p *packet, message *api.PeerMessage) bool { return p.to == 2 && message.PartitionId != 0 })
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

// stopLeaderAtEndOfMove moves a follower's replica of partition 1. Its leader, node 1, is killed
// when only the source knows the commit index of its removal.
func (s *script) stopLeaderAtEndOfMove() {
	partition := s.locatePartition(1).Partition
	sourceID, destinationID := partition.Voters[2], slices.DeleteFunc(s.listOtherNodes(0), partition.HasReplica)[0]
	s.putValue([]byte("b"), "before the move")
	// The move logs an addition, a promotion and the removal.
	removalIndex := s.getReplicaStatus(1, 1).AppliedIndex + 3
	cut := s.dropPeerMessages(func(p *packet, message *api.PeerMessage) bool {
		return p.to != sourceID && message.PartitionId == 1 && decodeRaftMessage(message).GetCommit() >= removalIndex
	})
	_, err := s.admin.MoveReplica(s.newContext(), 1, sourceID, destinationID)
	s.requireSuccess("move", err)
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
