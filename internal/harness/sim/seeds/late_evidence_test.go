package seeds

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// runLateEvidenceSeed commits in partition 2 on a bare majority. One of those disks is then rolled back, and each other one
// is rolled back, emptied or loses its last write. Only partition 1 has evidence, which is delayed to some nodes.
// Partition 2 must report the loss, and serve once the originals are back.
func runLateEvidenceSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScenario(seed, trace, func(c *sim.Cluster) {
		config := sim.NewScriptConfig()
		config.NodeCount = sim.DrawElement(c.Scheduler, api.ReplicaCount, api.MaxVoterCount)
		config.Policy = &api.ClusterPolicy{ReplicaCount: uint32(config.NodeCount)}
		config.LoopCount, config.Settings.DeadTimeout = c.DrawInt(1, 3), time.Hour
		c.StartNodes(config)
		s := &sim.Script{Cluster: c, Store: c.Control.ConnectClient(c.GetClientConfig()), Admin: c.Control.ConnectAdmin()}
		s.WaitUntilHealthy()
		minority, majority := s.Machines[:config.NodeCount/2], s.Machines[config.NodeCount/2:]
		// An election after the copies would give partition 2 evidence of its own.
		s.TransferLeader(2, sim.DrawElement(s.Scheduler, majority...).ID)
		s.SleepFor(time.Second)
		images := map[uint64]*sim.DiskImage{}
		for _, m := range majority {
			images[m.ID] = s.CopyDisk(m.ID)
		}
		s.PutValue(sim.FirstKey, "replicated")
		s.SleepFor(2 * time.Second)
		for _, m := range minority {
			m.CrashProcess(sim.CrashPowerLoss)
		}
		s.PutValue(sim.SecondKey, acknowledgedValue)

		originals := map[uint64]*sim.DiskImage{}
		for index, m := range majority {
			originals[m.ID] = s.CopyDisk(m.ID)
			switch kind := sim.DrawElement(s.Scheduler, "old_disks", "old_disks", "empty_disks", "dropped_tails"); {
			case index == 0 || kind == "old_disks":
				m.CrashProcess(sim.CrashPowerLoss)
				m.Image = images[m.ID]
				s.Counters["old_disks"]++
			case kind == "empty_disks":
				m.CrashProcess(sim.CrashPowerLoss)
				m.Image = sim.NewDiskImage()
				s.Counters[kind]++
			default:
				m.CrashWithDamagedTail()
				s.Counters[kind]++
			}
		}
		startWithLateEvidence(s)
		s.RequireLossReported(sim.SecondKey)
		for _, index := range s.Random.Perm(len(majority)) {
			majority[index].RestartFrom(originals[majority[index].ID])
		}
		s.RequireValue(s.Store, sim.FirstKey, "replicated")
		s.RequireValue(s.Store, sim.SecondKey, acknowledgedValue)
		s.WaitUntilConverged()
	})
}

// startWithLateEvidence starts the nodes in a random order. Each gets no message of partition 1 for up to 3 s.
func startWithLateEvidence(s *sim.Script) {
	maxInterval := sim.DrawElement(s.Scheduler, time.Millisecond, 50*time.Millisecond, 500*time.Millisecond)
	deadlines := map[uint64]time.Duration{}
	for _, m := range s.Machines {
		deadlines[m.ID] = s.Now + s.DrawDuration(0, sim.DrawElement(s.Scheduler, 10*time.Millisecond, 3*time.Second))
	}
	s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
		return message.PartitionId == 1 && s.Now < deadlines[p.To]
	})
	for _, index := range s.Random.Perm(len(s.Machines)) {
		s.Machines[index].StartProcess()
		s.SleepFor(s.DrawDuration(0, maxInterval))
	}
}

// moveReplicas gives partitionID the replicas nodeIDs.
func moveReplicas(s *sim.Script, partitionID uint64, nodeIDs ...uint64) {
	for _, destinationID := range nodeIDs {
		if partition := s.LocatePartition(partitionID).Partition; !partition.HasReplica(destinationID) {
			index := slices.IndexFunc(partition.Voters, func(id uint64) bool { return !slices.Contains(nodeIDs, id) })
			s.CompleteMove(partitionID, partition.Voters[index], destinationID)
		}
	}
}

// runUnsharedEvidenceSeed rolls back the disk of node 2, and drops the last write of node 3. The partition with the
// evidence has no replica on nodes 1 and 3, so their own disk checks do not wait for it.
func runUnsharedEvidenceSeed(seed uint64, trace io.Writer) sim.Result {
	config := sim.NewScriptConfig()
	config.NodeCount, config.Settings.DeadTimeout = 5, time.Hour
	return sim.RunScriptSeed(seed, trace, config, func(s *sim.Script) {
		moveReplicas(s, 1, 2, 4, 5)
		moveReplicas(s, 2, 1, 2, 3)
		s.TransferLeader(2, 2)
		s.SleepFor(time.Second)
		image := s.CopyDisk(2)
		s.PutValue(sim.FirstKey, "replicated")
		s.SleepFor(2 * time.Second)
		s.GetMachine(1).CrashProcess(sim.CrashPowerLoss)
		s.PutValue(sim.SecondKey, acknowledgedValue)
		s.GetMachine(3).CrashWithDamagedTail()
		// Nodes 4 and 5 keep running, since no recovery waits for the evidence of an unreachable node.
		s.GetMachine(2).CrashProcess(sim.CrashPowerLoss)
		original := s.GetMachine(2).Image
		s.GetMachine(2).Image = image
		startWithLateEvidence(s)
		s.RequireLossReported(sim.SecondKey)
		s.GetMachine(2).RestartFrom(original)
		s.RequireValue(s.Store, sim.SecondKey, acknowledgedValue)
	})
}

func TestLateEvidenceSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runLateEvidenceSeed, max(*sim.SeedCount/4, 1), []string{"old_disks", "empty_disks", "dropped_tails"})
}

func TestUnsharedEvidenceSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runUnsharedEvidenceSeed, max(*sim.SeedCount/16, 1), nil)
}

var plantedDiskCheckBugs = []plantedBug{
	{"no disk check beside a recovering voter", "partition/rejoin/disk_check.go", []replacement{{"(logs[id].GetIsRecovering() || getLossLevel", "(getLossLevel"}}},
}

var plantedVoterCheckBugs = []plantedBug{
	{"a dropped tail that awaits no disk check", "partition/rejoin/disk_check.go", []replacement{{"return lossLevelDroppedTail", "return lossLevelNone"}}},
}
