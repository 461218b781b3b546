package membership

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// Nodes 1 and 4 lose their links once the move has logged entryCount changes of members, counted
// over all replicas. The other zones must serve at once, and after the demotions also restart.
func TestPartitionSurvivesZoneLossAtEachStepOfMove(t *testing.T) {
	t.Parallel()
	const maxEntryCount = 14
	config := sim.NewScriptConfig()
	config.Zones = map[uint64]string{1: "east", 2: "west", 3: "north"}
	for _, leaderID := range []uint64{1, 2} {
		for entryCount := 3; entryCount <= maxEntryCount; entryCount++ {
			t.Run(fmt.Sprintf("leader %d, entry %d", leaderID, entryCount), func(t *testing.T) {
				sim.RunScriptSeeds(t, config, 1, func(s *sim.Script) {
					_, err := s.JoinMachine(s.NewContext(), s.Admin, "east")
					s.RequireSuccess("join", err)
					s.SleepFor(time.Second)
					s.TransferLeader(1, leaderID)
					s.PutValue([]byte("b"), "before the move")
					isLost := func() bool { return s.StepCounts[sim.StepConfigurationEntry] >= uint64(entryCount) }
					cut := s.Network.AddFilter(false, func(p *sim.Packet) bool { return isLost() && slices.ContainsFunc([]uint64{1, 4}, p.InvolvesEndpoint) })
					_, err = s.Admin.MoveReplica(s.NewContext(), 1, 1, 4)
					s.RequireSuccess("move", err)
					s.SleepFor(2 * time.Second)
					s.Require(isLost(), "the move has logged %d entries, expected %d", s.StepCounts[sim.StepConfigurationEntry], entryCount)
					s.RequireWritable(sim.FirstKey)
					s.SleepFor(sim.SettleDuration)
					s.GetMachine(2).CrashProcess(sim.CrashPowerLoss)
					s.GetMachine(2).StartProcess()
					s.RequireWritable(sim.FirstKey)
					s.RequireValue(s.Store, []byte("b"), "before the move")
					s.Network.RemoveFilter(cut)
				})
			})
		}
	}
}

// startJointMove moves the replica of node 1 to a new node in its zone, and returns once the joint quorum is proposed.
func startJointMove(s *sim.Script) {
	_, err := s.JoinMachine(s.NewContext(), s.Admin, "east")
	s.RequireSuccess("join", err)
	s.SleepFor(time.Second)
	s.PutValue([]byte("b"), "before the move")
	// The addition of node 4 is logged at most 4 times, so entry 5 is its promotion.
	proposal := &sim.Future{}
	observer := s.Network.AddFilter(false, func(*sim.Packet) bool {
		proposal.IsDone = s.StepCounts[sim.StepConfigurationEntry] >= 5
		return false
	})
	_, err = s.Admin.MoveReplica(s.NewContext(), 1, 1, 4)
	s.RequireSuccess("move", err)
	s.RequireSuccess("propose the promotion", s.WaitForTask("the promotion", proposal))
	s.Network.RemoveFilter(observer)
}

func TestEmptyDiskRecoversInJointQuorum(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.Zones = map[uint64]string{1: "east", 2: "west", 3: "north"}
	sim.RunScript(t, config, func(s *sim.Script) {
		startJointMove(s)
		s.GetMachine(2).CrashProcess(sim.CrashKill)
		s.SleepFor(time.Second)
		hasJointReply := false
		observer := s.DropPeerMessages(func(_ *sim.Packet, message *peerpb.PeerMessage) bool {
			hasJointReply = hasJointReply || message.GetRecoveryReply().GetPartition().IsJoint()
			return false
		})
		s.GetMachine(2).RestartFrom(sim.NewDiskImage())
		s.SleepFor(sim.SettleDuration)
		s.Network.RemoveFilter(observer)
		s.Require(hasJointReply, "no recovery reply has a joint quorum")
		s.RequireValue(s.Store, []byte("b"), "before the move")
	})
}

// A node fails while the move from node 1 to node 4 is joint. The other three must tolerate a second failure.
func TestSourceOfMoveRegainsVoteAfterFailureInJointQuorum(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.Zones = map[uint64]string{1: "east", 2: "west", 3: "north"}
	for _, failedIDs := range [][]uint64{{2, 4}, {4, 2}} {
		t.Run(fmt.Sprintf("nodes %v", failedIDs), func(t *testing.T) {
			sim.RunScriptSeeds(t, config, 2, func(s *sim.Script) {
				startJointMove(s)
				s.GetMachine(failedIDs[0]).CrashProcess(sim.CrashKill)
				s.SleepFor(time.Second)
				s.Require(s.GetReplicaStatus(1, 3).Route.Partition.IsJoint(), "the quorum of partition 1 is not joint")
				s.SleepFor(sim.SettleDuration)
				s.GetMachine(failedIDs[1]).CrashProcess(sim.CrashKill)
				s.RequireWritable(sim.FirstKey)
				s.RequireValue(s.Store, []byte("b"), "before the move")
				s.GetMachine(2).StartProcess()
				s.GetMachine(4).StartProcess()
				s.SleepFor(sim.SettleDuration)
				partition := s.LocatePartition(1).Partition
				s.Require(slices.Equal(partition.Voters, []uint64{2, 3, 4}) && !partition.HasReplica(1), "the descriptor is %v, expected a completed move", partition)
			})
		})
	}
}
