package seeds

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin/unsaferecovery"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/node"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// mistakeRun is a RandomRun in which more is lost than the guarantees allow. A partition
// may then be unavailable with a reason, but must lose nothing unless an operator accepts that.
type mistakeRun struct {
	*sim.RandomRun
	// originals holds the replaced disks, in the order of their replacement.
	originals []originalDisk
	// firstDiskPartitionIDs are the partitions that the first of those disks had.
	firstDiskPartitionIDs []uint64
}

type originalDisk struct {
	machine *sim.Machine
	image   *sim.DiskImage
}

func runMistakeSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScenario(seed, trace, func(c *sim.Cluster) {
		// The run has no other damage of disks, which could be an undetectable rollback.
		r := &mistakeRun{RandomRun: &sim.RandomRun{Injector: &sim.Injector{Cluster: c, IsDiskDamaged: true}, StressesMembership: c.DrawBool(0.25)}}
		r.DrawWorkload()
		r.StartNodes(r.DrawClusterConfig())
		r.ConnectClients()
		sim.DrawElement(c.Scheduler, r.runWithUndo, r.runWithUndo, r.runWithAcceptedLoss, r.runWithAcceptedLoss, r.runWithLostNode, r.runWithForeignNodes)()
	})
}

// runWithUndo puts disks back until all partitions serve, and expects a flawless history.
func (r *mistakeRun) runWithUndo() {
	r.scheduleMistake(r.replaceDisks)
	r.RunWorkloadUnderFaults()
	for lost := waitForLostPartitions(r.Cluster); len(lost) > 0; lost = waitForLostPartitions(r.Cluster) {
		if len(r.originals) == 0 {
			r.recoverNewChildren(lost)
			break
		}
		last := r.originals[len(r.originals)-1]
		r.originals = r.originals[:len(r.originals)-1]
		r.RecordFault("original_disk", "n%d", last.machine.ID)
		last.machine.RestartFrom(last.image)
	}
	r.CheckResults()
}

// recoverNewChildren handles the only partitions that no original disk can help: those that
// were split off between two wipes, and have never had a leader. They have nothing to lose.
func (r *mistakeRun) recoverNewChildren(lost []*api.Descriptor) {
	for _, partition := range lost {
		isNew := partition.RangeGeneration > 1 && r.NewestTerms[partition.Id] == 0 && !slices.Contains(r.firstDiskPartitionIDs, partition.Id)
		r.Require(isNew, "partition %d is unavailable although all disks are back", partition.Id)
	}
	r.RecoverPartitions()
	// The earlier transactions of these partitions expire at once.
	r.HasShortRetention = true
}

// runWithForeignNodes starts any subset of the nodes for a while from the disks of other
// clusters that were founded with the same flags.
func (r *mistakeRun) runWithForeignNodes() {
	r.scheduleMistake(func() {
		for _, m := range r.drawMachines()[:r.DrawInt(1, len(r.Machines))] {
			founding, err := node.PlanFounding(m.Config.InitialNodes, m.Config.SplitKeys, nil)
			r.RequireSuccess("plan the founding", err)
			foreign := sim.NewDiskImage()
			storage.SaveClusterRecord(foreign.Engine, &api.ClusterRecord{Identity: api.NewRandomID(r.Random.Uint64)})
			storage.Initialize(foreign.Engine, m.ID, founding)
			r.RecordFault("foreign_node", "n%d", m.ID)
			original := m.RestartFrom(foreign)
			r.SchedulePending(r.DrawFaultDuration(), func() { m.RestartFrom(original) })
		}
	})
	r.RunWorkloadUnderFaults()
	r.CheckResults()
}

func (r *mistakeRun) runWithAcceptedLoss() {
	l := r.runLedger(r.replaceDisks)
	lost := waitForLostPartitions(r.Cluster)
	plan := r.RecoverPartitions()
	for _, partition := range lost {
		isReported := slices.ContainsFunc(plan.Partitions, func(p *unsaferecovery.PartitionRecovery) bool { return p.Partition.Id == partition.Id && p.HasLoss() })
		r.Require(isReported, "the loss of partition %d is not reported", partition.Id)
	}
	r.WaitUntilConverged()
	l.checkEntries(plan)
}

// runWithLostNode loses one node for good, just when it is needed: around the return of
// another node, or a restart of all. It is replaced with an empty one after the recovery.
func (r *mistakeRun) runWithLostNode() {
	lost := r.DrawMachine()
	var isolation *sim.Filter
	l := r.runLedger(func() {
		r.RecordFault("lost_node", "n%d", lost.ID)
		lost.IsDecommissioned = true
		isolation = r.Network.AddFilter(false, func(p *sim.Packet) bool { return p.InvolvesEndpoint(lost.ID) })
		if r.DrawBool(0.5) {
			r.CrashAllNodes(nil)
		}
	})
	r.SleepFor(sim.SettleDuration)
	plan := r.RecoverPartitions(lost.ID)
	r.WaitUntil("all partitions serve", func() error {
		statuses, err := r.GetPartitionStatuses(r.ListOtherNodes(0)...)
		for _, id := range slices.Sorted(maps.Keys(statuses)) {
			if statuses[id].GetLeader() == nil {
				return fmt.Errorf("partition %d has no leader:%s", id, statuses[id])
			}
		}
		return err
	})
	// The replicas that lag are now the only other copies.
	r.SleepFor(sim.SettleDuration)
	lost.CrashProcess(sim.CrashKill)
	r.SleepFor(sim.SettleDuration)
	r.Network.RemoveFilter(isolation)
	lost.IsDecommissioned = false
	lost.RestartFrom(sim.NewDiskImage())
	r.WaitUntilConverged()
	l.checkEntries(plan)
}

// runLedger replaces the history's workers, whose checker knows no accepted loss.
func (r *mistakeRun) runLedger(mistake func()) *ledger {
	l := &ledger{RandomRun: r.RandomRun}
	var writers []*sim.Future
	r.WorkloadConfig.WorkerCount = 0
	r.Schedule(0, func() { writers = l.startWriters() })
	r.scheduleMistake(mistake)
	r.RunWorkloadUnderFaults()
	for _, writer := range writers {
		r.RequireSuccess("write the ledger", r.WaitForTask("a writer", writer))
	}
	return l
}

// scheduleMistake must directly precede RunWorkloadUnderFaults. Often a node is cut off
// before the mistake, so that it lacks commits and may be a learner.
func (r *mistakeRun) scheduleMistake(mistake func()) {
	r.SchedulePending(0, func() {
		delay := r.DrawDuration(0, r.EndTime-r.Now)
		if stale := r.DrawMachine(); r.DrawBool(0.6) {
			cutDelay := r.DrawDuration(0, delay)
			r.SchedulePending(cutDelay, func() { r.CutLinks([]uint64{stale.ID}, r.ListOtherNodes(stale.ID), delay-cutDelay) })
		}
		r.SchedulePending(delay, mistake)
	})
}

// replaceDisks wipes any subset of the disks but one, at once or in quick succession. If
// two of three are wiped at once, the third may be rolled back too. Its copy must list
// both as voters, since one wiped voter beside a rolled-back one is undetectable.
func (r *mistakeRun) replaceDisks() {
	machines := r.drawMachines()
	maxDelay := sim.DrawElement(r.Scheduler, 0, 0, 100*time.Millisecond, time.Second)
	if len(machines) == api.ReplicaCount && maxDelay == 0 && r.StepCounts[sim.StepConfigurationEntry] == 0 && r.DrawBool(0.4) {
		old := machines[2].Image.DrawCrashImage(r.Scheduler)
		r.SchedulePending(r.DrawDuration(0, time.Second), func() {
			r.replaceDisk("wiped_disk", machines[0], sim.NewDiskImage())
			r.replaceDisk("wiped_disk", machines[1], sim.NewDiskImage())
			r.replaceDisk("rolled_back_disk", machines[2], old)
		})
		return
	}
	for _, m := range machines[:r.DrawInt(2, len(machines)-1)] {
		r.SchedulePending(r.DrawDuration(0, maxDelay), func() { r.replaceDisk("wiped_disk", m, sim.NewDiskImage()) })
	}
}

// replaceDisk may also start the node without its flags at first.
func (r *mistakeRun) replaceDisk(name string, m *sim.Machine, image *sim.DiskImage) {
	r.RecordFault(name, "n%d", m.ID)
	r.CrashNode(m, r.DrawCrashKind(), r.DrawFaultDuration()>>r.DrawInt(0, 6))
	if len(r.originals) == 0 {
		r.firstDiskPartitionIDs = storage.ListPartitionIDs(m.Image.Engine)
	}
	r.originals, m.Image = append(r.originals, originalDisk{m, m.Image}), image
	if config := m.Config; r.DrawBool(0.2) {
		r.RecordFault("missing_flags", "n%d", m.ID)
		m.Config.InitialNodes, m.Config.SplitKeys = nil, nil
		r.SchedulePending(r.DrawFaultDuration(), func() {
			m.CrashProcess(sim.CrashKill)
			m.Config = config
			m.StartProcess()
		})
	}
}

// drawMachines returns all machines in a random order.
func (r *mistakeRun) drawMachines() []*sim.Machine {
	machines := slices.Clone(r.Machines)
	r.Random.Shuffle(len(machines), func(a, b int) { machines[a], machines[b] = machines[b], machines[a] })
	return machines
}

// waitForLostPartitions waits until each partition either has caught up everywhere or says
// that it has lost too many disks, and returns the latter.
func waitForLostPartitions(c *sim.Cluster) (lost []*api.Descriptor) {
	for range 2 {
		c.SleepFor(sim.SettleDuration / 2)
		c.WaitUntil("each partition is healthy or gives a reason", func() error {
			statuses, err := c.GetPartitionStatuses(c.ListOtherNodes(0)...)
			lost = nil
			for _, id := range slices.Sorted(maps.Keys(statuses)) {
				if partition := findLoss(statuses[id]); partition != nil {
					lost = append(lost, partition)
				} else if !hasCaughtUp(statuses, id) {
					return fmt.Errorf("partition %d:%s", id, statuses[id])
				}
			}
			return err
		})
	}
	c.Counters["partitions_unavailable_after_loss"] += uint64(len(lost))
	return lost
}

// findLoss returns the newest descriptor if all voters' replicas give LossReason, or nil.
func findLoss(s sim.PartitionStatus) (newest *api.Descriptor) {
	for nodeID, replica := range s {
		if replica.Route.Partition.HasVoter(nodeID) && !strings.Contains(replica.Detail, sim.LossReason) {
			return nil
		}
		if replica.Route.Partition.Generation > newest.GetGeneration() {
			newest = replica.Route.Partition
		}
	}
	return newest
}

// hasCaughtUp requires that all replicas are current voters, unless one says that it waits for a
// split that its node cannot apply.
func hasCaughtUp(statuses map[uint64]sim.PartitionStatus, partitionID uint64) bool {
	s := statuses[partitionID]
	partition := s.GetLeader().GetRoute().GetPartition()
	isBlocked := func(nodeID uint64) bool {
		return strings.Contains(s[nodeID].GetDetail(), "to catch up with its split") && isHeldByLostAncestor(statuses, partition, nodeID)
	}
	return partition != nil && !slices.ContainsFunc(partition.ListReplicas(), func(id uint64) bool {
		// A move does not end while its target is blocked.
		mayBeLearner := id == partition.Leaving && slices.ContainsFunc(partition.Learners, isBlocked)
		return !isBlocked(id) && (s[id] == nil || s[id].State == api.ReplicaState_REPLICA_STATE_RECOVERING || !partition.HasVoter(id) && !mayBeLearner)
	})
}

// isHeldByLostAncestor reports whether nodeID has the range of child in a replica that has
// missed the split, and cannot catch up because its partition has lost too many disks.
func isHeldByLostAncestor(statuses map[uint64]sim.PartitionStatus, child *api.Descriptor, nodeID uint64) bool {
	for id, s := range statuses {
		if held := s[nodeID].GetLog().GetPartition(); held != nil && id != api.MetadataPartitionID && held.ContainsKey(child.Start) && findLoss(s) != nil {
			return true
		}
	}
	return false
}

func TestMistakeSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runMistakeSeed, *sim.SeedCount, strings.Fields(`
		fault_original_disk fault_rolled_back_disk fault_lost_node fault_foreign_node fault_missing_flags
		refused_peer_messages ledger_incomplete_transactions ledger_status_expired
		partitions_resumed_empty partitions_resumed_with_loss partitions_resumed_without_loss partitions_with_abandoned_voter`))
}
