package recovery

import (
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// Expected to fail: partition 1 shows that the disk of node 4 is old, so partition 2 must not serve an old row from it.
// In the control, partition 1 moves to that node before the copy.
func TestKnownIssueOldDiskServesBesideEvidenceOfMovedPartition(t *testing.T) {
	t.Parallel()
	config := newOldDiskConfig()
	config.NodeCount = 4
	for _, isMovedLater := range []bool{false, true} {
		result := sim.RunScenario(*sim.FirstSeed, sim.GetTraceWriter(), func(c *sim.Cluster) {
			c.StartNodes(config)
			s := &sim.Script{Cluster: c, Store: c.Control.ConnectClient(c.GetClientConfig()), Admin: c.Control.ConnectAdmin()}
			s.MayRepeatTerms = true
			// Both partitions end on the nodes 1, 3 and 4.
			moveFromNode2 := func(partitionID uint64) {
				partition := s.LocatePartition(partitionID).Partition
				if index := slices.IndexFunc(s.Machines, func(m *sim.Machine) bool { return !partition.HasVoter(m.ID) }); index != 1 {
					s.CompleteMove(partitionID, 2, s.Machines[index].ID)
				}
			}
			s.Require(!s.LocatePartition(1).Partition.HasReplica(4), "node 4 has a replica of partition 1, expected none")
			if moveFromNode2(2); !isMovedLater {
				moveFromNode2(1)
			}
			s.SleepFor(2 * time.Second)
			image := s.CopyDisk(4)
			moveFromNode2(1)
			s.PutValue(sim.FirstKey, "replicated")
			s.SleepFor(2 * time.Second)
			s.GetMachine(1).CrashProcess(sim.CrashPowerLoss)
			s.PutValue(sim.SecondKey, "acknowledged")
			s.GetMachine(4).CrashProcess(sim.CrashPowerLoss)
			s.WipeDisks(3)
			s.GetMachine(4).RestartFrom(image)
			s.GetMachine(1).StartProcess()
			s.RequireLossReported(sim.FirstKey)
			if !isMovedLater {
				s.RequireLossReported(sim.SecondKey)
				return
			}
			_, found, err := s.Store.Get(s.Control.NewTimeoutContext(sim.FailoverTimeout), sim.SecondKey)
			s.ExpectKnownIssue(err == nil && !found, err)
		})
		if result.Failure != nil {
			t.Errorf("isMovedLater = %t: %v", isMovedLater, result.Failure)
		}
	}
}
