package membership

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/placement"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func newThreeZoneConfig(replicaCount uint32) sim.ClusterConfig {
	config := sim.NewFiveVoterConfig()
	config.Policy, config.Zones = &api.ClusterPolicy{ReplicaCount: replicaCount}, map[uint64]string{1: "east", 2: "north", 3: "west", 4: "east", 5: "west"}
	return config
}

func changeReplicaCount(s *sim.Script, replicaCount int) {
	_, err := s.Admin.UpdatePolicy(s.NewContext(), func(policy *api.ClusterPolicy) { policy.ReplicaCount = uint32(replicaCount) })
	s.RequireSuccess("update the policy", err)
	s.ReplicaCount = replicaCount
	s.StartControllers(placement.DefaultSettings())
}

// A zone loses its links once the replicas of both partitions have logged entryCount changes of members. The other zones
// must serve at once. Node 2 then restarts, perhaps with an old or empty disk.
func TestPartitionsSurviveZoneLossAtEachStepOfResize(t *testing.T) {
	t.Parallel()
	const maxEntryCount = 30
	for _, counts := range [][2]int{{3, 5}, {5, 3}} {
		for entryCount := 1; entryCount <= maxEntryCount; entryCount++ {
			t.Run(fmt.Sprintf("from %d to %d, entry %d", counts[0], counts[1], entryCount), func(t *testing.T) {
				sim.RunScriptSeeds(t, newThreeZoneConfig(uint32(counts[0])), 2, func(s *sim.Script) {
					oldDisk, lostIDs := s.CopyDisk(2), sim.DrawElement(s.Scheduler, []uint64{1, 4}, []uint64{3, 5})
					s.PutValue([]byte("b"), "before the change")
					isLost := func() bool { return s.StepCounts[sim.StepConfigurationEntry] >= uint64(entryCount) }
					cut := s.Network.AddFilter(false, func(p *sim.Packet) bool { return isLost() && slices.ContainsFunc(lostIDs, p.InvolvesEndpoint) })
					changeReplicaCount(s, counts[1])
					s.SleepFor(5 * time.Second)
					s.Require(isLost(), "the change has logged %d entries, expected %d", s.StepCounts[sim.StepConfigurationEntry], entryCount)
					s.RequireWritable(sim.FirstKey)
					s.RequireWritable(sim.SecondKey)
					s.SleepFor(sim.SettleDuration)
					s.GetMachine(2).RestartFrom(sim.DrawElement(s.Scheduler, s.CopyDisk(2), oldDisk, sim.NewDiskImage()))
					s.SleepFor(sim.FailoverTimeout)
					s.Network.RemoveFilter(cut)
					s.RequireValue(s.Store, []byte("b"), "before the change")
					s.WaitUntilHealthy()
				})
			})
		}
	}
}

// Three replicas acknowledge on two, so the copies for the two learners must not be needed.
func TestGrowingPartitionSurvivesFailureBeforeLearnersCatchUp(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, newThreeZoneConfig(api.ReplicaCount), func(s *sim.Script) {
		cut := s.Network.AddFilter(false, func(p *sim.Packet) bool { return sim.ClassifyMessage(p.Message) == sim.StepSnapshotOffer })
		changeReplicaCount(s, api.MaxVoterCount)
		s.SleepFor(3 * time.Second)
		partition := s.LocatePartition(1).Partition
		s.Require(len(partition.Learners) == 2, "the descriptor is %v, expected two learners", partition)
		s.GetMachine(2).CrashProcess(sim.CrashKill)
		s.RequireWritable(sim.FirstKey)
		s.WaitForVoterCount(1, 2)
		s.Network.RemoveFilter(cut)
		s.GetMachine(2).StartProcess()
		s.WaitUntilHealthy()
	})
}

// Nodes 2 and 3 are voters with empty disks that receive no rows. Without nodes 4 and 5, only the leader would have them.
func TestJointRemovalWaitsForStayingVotersWithEmptyDisks(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewFiveVoterConfig(), 5, func(s *sim.Script) {
		s.PutValue(sim.FirstKey, "paid")
		cut := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			hasRows := sim.ClassifyMessage(p.Message) == sim.StepSnapshotOffer || len(message.GetRaft().GetEntries()) > 0
			return message.PartitionId == 1 && (p.To == 2 || p.To == 3) && hasRows
		})
		for _, id := range []uint64{2, 3} {
			s.GetMachine(id).RestartFrom(sim.NewDiskImage())
			s.SleepFor(3 * time.Second)
		}
		requestRemoval := func() error {
			_, err := s.Admin.RequestReplicaChange(s.NewContext(), 1, &api.MoveReplica{FromNodeId: 4, PartnerNodeId: 5})
			return err
		}
		s.TransferLeader(1, 1)
		partition := s.LocatePartition(1).Partition
		s.Require(len(partition.Voters) == api.MaxVoterCount, "the descriptor is %v, expected five voters", partition)
		err := requestRemoval()
		s.Require(err != nil && strings.Contains(err.Error(), "caught up"), "the removal has returned %v, expected a refusal", err)
		s.RequireWritable([]byte("b"))
		s.Network.RemoveFilter(cut)
		s.WaitUntil("the leader accepts the removal", requestRemoval)
		changeReplicaCount(s, api.ReplicaCount)
		s.WaitForVoterCount(1, api.ReplicaCount)
		s.GetMachine(1).RestartFrom(sim.NewDiskImage())
		s.RequireValue(s.Store, sim.FirstKey, "paid")
	})
}

// Expected to fail: two of three zones run, so both partitions must serve. Format version 4 has no joint quorum for two replicas.
func TestKnownIssueGrowthBeforeFormatVersion5HasTwoOfFourVotersInOneZone(t *testing.T) {
	t.Parallel()
	config := newThreeZoneConfig(api.ReplicaCount)
	config.FormatVersion = uint32(format.JointResizes) - 1
	sim.RunScriptSeeds(t, config, 1, func(s *sim.Script) {
		changeReplicaCount(s, api.MaxVoterCount)
		s.WaitForVoterCount(1, api.ReplicaCount+1)
		lostIDs := []uint64{1, 4}
		if partition := s.LocatePartition(1).Partition; !partition.HasVoter(1) || !partition.HasVoter(4) {
			lostIDs = []uint64{3, 5}
		}
		for _, id := range lostIDs {
			s.GetMachine(id).CrashProcess(sim.CrashPowerLoss)
		}
		err := s.Store.Put(s.Control.NewTimeoutContext(2*sim.SettleDuration), sim.FirstKey, nil)
		s.ExpectKnownIssue(err != nil, err)
	})
}

// The dead voter is demoted, so four voters remain before the change too. Each later configuration must tolerate the zones that those do.
func TestShrinkageBesideDeadNodeToleratesZonesThatItsStartDoes(t *testing.T) {
	t.Parallel()
	for _, deadID := range []uint64{1, 2} {
		sim.RunScriptSeeds(t, newThreeZoneConfig(api.MaxVoterCount), 2, func(s *sim.Script) {
			s.GetMachine(deadID).CrashProcess(sim.CrashKill)
			s.WaitForVoterCount(1, api.MaxVoterCount-1)
			start := s.LocatePartition(1).Partition
			s.RequireSuccess("declare the loss", s.Admin.DeclareLost(s.NewContext(), []uint64{deadID}))
			changeReplicaCount(s, api.ReplicaCount)
			for partition := start; len(partition.ListReplicas()) > api.ReplicaCount; s.SleepFor(time.Millisecond) {
				partition = s.LocatePartition(1).Partition
				for _, zone := range []string{"east", "north", "west"} {
					isRunning := func(id uint64) bool { return id != deadID && s.GetMachine(id).Config.Node.Zone != zone }
					s.Require(partition.CanAcknowledge(isRunning) || !start.CanAcknowledge(isRunning), "{%v} needs the zone %q, although {%v} does not", partition, zone, start)
				}
			}
			s.GetMachine(deadID).StartProcess()
		})
	}
}
