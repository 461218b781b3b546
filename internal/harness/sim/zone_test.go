package sim

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// Nodes 1 and 4 lose their links once the move has logged entryCount changes of members, counted
// over all replicas. The other zones must serve at once, and after the demotions also restart.
func TestPartitionSurvivesZoneLossAtEachStepOfMove(t *testing.T) {
	const maxEntryCount = 14
	config := newScriptConfig()
	config.zones = map[uint64]string{1: "east", 2: "west", 3: "north"}
	for _, leaderID := range []uint64{1, 2} {
		for entryCount := 3; entryCount <= maxEntryCount; entryCount++ {
			t.Run(fmt.Sprintf("leader %d, entry %d", leaderID, entryCount), func(t *testing.T) {
				runScriptSeeds(t, config, 1, func(s *script) {
					_, err := s.joinMachine(s.newContext(), s.admin, "east")
					s.requireSuccess("join", err)
					s.sleepFor(time.Second)
					s.transferLeader(1, leaderID)
					s.putValue([]byte("b"), "before the move")
					isLost := func() bool { return s.stepCounts[stepConfigurationEntry] >= uint64(entryCount) }
					cut := s.network.addFilter(false, func(p *packet) bool { return isLost() && slices.ContainsFunc([]uint64{1, 4}, p.involvesEndpoint) })
					_, err = s.admin.MoveReplica(s.newContext(), 1, 1, 4)
					s.requireSuccess("move", err)
					s.sleepFor(2 * time.Second)
					s.require(isLost(), "the move has logged %d entries, expected %d", s.stepCounts[stepConfigurationEntry], entryCount)
					s.requireWritable(firstKey)
					s.sleepFor(settleDuration)
					s.getMachine(2).crashProcess(crashPowerLoss)
					s.getMachine(2).startProcess()
					s.requireWritable(firstKey)
					s.requireValue(s.store, []byte("b"), "before the move")
					s.network.removeFilter(cut)
				})
			})
		}
	}
}

// startJointMove moves the replica of node 1 to a new node in its zone, and returns once the joint quorum is proposed.
func (s *script) startJointMove() {
	_, err := s.joinMachine(s.newContext(), s.admin, "east")
	s.requireSuccess("join", err)
	s.sleepFor(time.Second)
	s.putValue([]byte("b"), "before the move")
	// The addition of node 4 is logged at most 4 times, so entry 5 is its promotion.
	proposal := &future{}
	observer := s.network.addFilter(false, func(*packet) bool {
		proposal.isDone = s.stepCounts[stepConfigurationEntry] >= 5
		return false
	})
	_, err = s.admin.MoveReplica(s.newContext(), 1, 1, 4)
	s.requireSuccess("move", err)
	s.requireSuccess("propose the promotion", s.waitForTask("the promotion", proposal))
	s.network.removeFilter(observer)
}

func TestEmptyDiskRecoversInJointQuorum(t *testing.T) {
	config := newScriptConfig()
	config.zones = map[uint64]string{1: "east", 2: "west", 3: "north"}
	runScript(t, config, func(s *script) {
		s.startJointMove()
		s.getMachine(2).crashProcess(crashKill)
		s.sleepFor(time.Second)
		hasJointReply := false
		observer := s.dropPeerMessages(func(_ *packet, message *peerpb.PeerMessage) bool {
			hasJointReply = hasJointReply || message.GetRecoveryReply().GetPartition().IsJoint()
			return false
		})
		s.getMachine(2).restartFrom(newDiskImage())
		s.sleepFor(settleDuration)
		s.network.removeFilter(observer)
		s.require(hasJointReply, "no recovery reply has a joint quorum")
		s.requireValue(s.store, []byte("b"), "before the move")
	})
}

// A node fails while the move from node 1 to node 4 is joint. The other three must tolerate a second failure.
func TestSourceOfMoveRegainsVoteAfterFailureInJointQuorum(t *testing.T) {
	config := newScriptConfig()
	config.zones = map[uint64]string{1: "east", 2: "west", 3: "north"}
	for _, failedIDs := range [][]uint64{{2, 4}, {4, 2}} {
		t.Run(fmt.Sprintf("nodes %v", failedIDs), func(t *testing.T) {
			runScriptSeeds(t, config, 2, func(s *script) {
				s.startJointMove()
				s.getMachine(failedIDs[0]).crashProcess(crashKill)
				s.sleepFor(time.Second)
				s.require(s.getReplicaStatus(1, 3).Route.Partition.IsJoint(), "the quorum of partition 1 is not joint")
				s.sleepFor(settleDuration)
				s.getMachine(failedIDs[1]).crashProcess(crashKill)
				s.requireWritable(firstKey)
				s.requireValue(s.store, []byte("b"), "before the move")
				s.getMachine(2).startProcess()
				s.getMachine(4).startProcess()
				s.sleepFor(settleDuration)
				partition := s.locatePartition(1).Partition
				s.require(slices.Equal(partition.Voters, []uint64{2, 3, 4}) && !partition.HasReplica(1), "the descriptor is %v, expected a completed move", partition)
			})
		})
	}
}

// runZoneSeed puts all nodes into one zone, so that moves have joint quorums beside old and empty disks.
func runZoneSeed(seed uint64, trace io.Writer) result {
	return runScenario(seed, trace, func(c *cluster) {
		r := &randomRun{injector: &injector{cluster: c}, stressesMembership: true}
		r.drawWorkload()
		config := r.drawClusterConfig()
		config.nodeCount, config.zones = max(config.nodeCount, 4), map[uint64]string{}
		for id := range uint64(config.nodeCount) {
			config.zones[id+1] = "east"
		}
		r.startNodes(config)
		c.network.addFilter(false, func(p *packet) bool {
			if message, _ := p.message.(*peerpb.PeerMessage); message.GetRecoveryReply().GetPartition().IsJoint() {
				c.counters["recovery_replies_with_joint_quorum"]++
			}
			return false
		})
		r.connectClients()
		r.runWorkloadUnderFaults()
		r.checkResults()
	})
}

func TestZoneSeeds(t *testing.T) {
	runSeeds(t, runZoneSeed, max(*seedCount/15, 1), []string{"fault_wiped_disk", "fault_rolled_back_disk"})
}
