package sim

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/node"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// lossReason is part of every explanation of a partition that has lost too many disks.
const lossReason = "have lost their data"

// mistakeRun is a randomRun in which more is lost than the guarantees allow. A partition
// may then be unavailable with a reason, but must lose nothing unless an operator accepts that.
type mistakeRun struct {
	*randomRun
	// originals holds the replaced disks, in the order of their replacement.
	originals []originalDisk
	// firstDiskPartitionIDs are the partitions that the first of those disks had.
	firstDiskPartitionIDs []uint64
}

type originalDisk struct {
	machine *machine
	image   *diskImage
}

func runMistakeSeed(seed uint64, trace io.Writer) result {
	return runScenario(seed, trace, func(c *cluster) {
		// The run has no other damage of disks, which could be an undetectable rollback.
		r := &mistakeRun{randomRun: &randomRun{injector: &injector{cluster: c, isDiskDamaged: true}, stressesMembership: c.drawBool(0.25)}}
		r.drawWorkload()
		r.startNodes(r.drawClusterConfig())
		r.connectClients()
		drawElement(c.scheduler, r.runWithUndo, r.runWithUndo, r.runWithAcceptedLoss, r.runWithAcceptedLoss, r.runWithLostNode, r.runWithForeignNodes)()
	})
}

// runWithUndo puts disks back until all partitions serve, and expects a flawless history.
func (r *mistakeRun) runWithUndo() {
	r.scheduleMistake(r.replaceDisks)
	r.runWorkloadUnderFaults()
	for lost := r.waitForLostPartitions(); len(lost) > 0; lost = r.waitForLostPartitions() {
		if len(r.originals) == 0 {
			r.recoverNewChildren(lost)
			break
		}
		last := r.originals[len(r.originals)-1]
		r.originals = r.originals[:len(r.originals)-1]
		r.recordFault("original_disk", "n%d", last.machine.id)
		last.machine.restartFrom(last.image)
	}
	r.checkResults()
}

// recoverNewChildren handles the only partitions that no original disk can help: those that
// were split off between two wipes, and have never had a leader. They have nothing to lose.
func (r *mistakeRun) recoverNewChildren(lost []*api.Descriptor) {
	for _, partition := range lost {
		isNew := partition.RangeGeneration > 1 && r.newestTerms[partition.Id] == 0 && !slices.Contains(r.firstDiskPartitionIDs, partition.Id)
		r.require(isNew, "partition %d is unavailable although all disks are back", partition.Id)
	}
	r.recoverPartitions()
	// The earlier transactions of these partitions expire at once.
	r.hasShortRetention = true
}

// runWithForeignNodes starts any subset of the nodes for a while from the disks of other
// clusters that were founded with the same flags.
func (r *mistakeRun) runWithForeignNodes() {
	r.scheduleMistake(func() {
		for _, m := range r.drawMachines()[:r.drawInt(1, len(r.machines))] {
			founding, err := node.PlanFounding(m.config.InitialNodes, m.config.SplitKeys)
			r.requireSuccess("plan the founding", err)
			foreign := newDiskImage()
			storage.SaveClusterRecord(foreign.engine, &api.ClusterRecord{Identity: api.NewRandomID(r.random.Uint64)})
			storage.Initialize(foreign.engine, m.id, founding)
			r.recordFault("foreign_node", "n%d", m.id)
			original := m.restartFrom(foreign)
			r.schedulePending(r.drawFaultDuration(), func() { m.restartFrom(original) })
		}
	})
	r.runWorkloadUnderFaults()
	r.checkResults()
}

func (r *mistakeRun) runWithAcceptedLoss() {
	l := r.runLedger(r.replaceDisks)
	lost := r.waitForLostPartitions()
	plan := r.recoverPartitions()
	for _, partition := range lost {
		isReported := slices.ContainsFunc(plan.Partitions, func(p *admin.PartitionRecovery) bool { return p.Partition.Id == partition.Id && p.HasLoss() })
		r.require(isReported, "the loss of partition %d is not reported", partition.Id)
	}
	r.waitUntilConverged()
	l.checkEntries(plan)
}

// runWithLostNode loses one node for good, just when it is needed: around the return of
// another node, or a restart of all. It is replaced with an empty one after the recovery.
func (r *mistakeRun) runWithLostNode() {
	lost := r.drawMachine()
	var isolation *filter
	l := r.runLedger(func() {
		r.recordFault("lost_node", "n%d", lost.id)
		lost.isDecommissioned = true
		isolation = r.network.addFilter(false, func(p *packet) bool { return p.involvesEndpoint(lost.id) })
		if r.drawBool(0.5) {
			r.crashAllNodes(nil)
		}
	})
	r.sleepFor(settleDuration)
	plan := r.recoverPartitions(lost.id)
	r.waitUntil("all partitions serve", func() error {
		statuses, err := r.getPartitionStatuses(r.listOtherNodes(0)...)
		for _, id := range slices.Sorted(maps.Keys(statuses)) {
			if statuses[id].getLeader() == nil {
				return fmt.Errorf("partition %d has no leader:%s", id, statuses[id])
			}
		}
		return err
	})
	// The replicas that lag are now the only other copies.
	r.sleepFor(settleDuration)
	lost.crashProcess(crashKill)
	r.sleepFor(settleDuration)
	r.network.removeFilter(isolation)
	lost.isDecommissioned = false
	lost.restartFrom(newDiskImage())
	r.waitUntilConverged()
	l.checkEntries(plan)
}

// runLedger replaces the history's workers, whose checker knows no accepted loss.
func (r *mistakeRun) runLedger(mistake func()) *ledger {
	l := &ledger{randomRun: r.randomRun}
	var writers []*future
	r.workloadConfig.WorkerCount = 0
	r.schedule(0, func() { writers = l.startWriters() })
	r.scheduleMistake(mistake)
	r.runWorkloadUnderFaults()
	for _, writer := range writers {
		r.requireSuccess("write the ledger", r.waitForTask("a writer", writer))
	}
	return l
}

// scheduleMistake must directly precede runWorkloadUnderFaults. Often a node is cut off
// before the mistake, so that it lacks commits and may be a learner.
func (r *mistakeRun) scheduleMistake(mistake func()) {
	r.schedulePending(0, func() {
		delay := r.drawDuration(0, r.endTime-r.now)
		if stale := r.drawMachine(); r.drawBool(0.6) {
			cutDelay := r.drawDuration(0, delay)
			r.schedulePending(cutDelay, func() { r.cutLinks([]uint64{stale.id}, r.listOtherNodes(stale.id), delay-cutDelay) })
		}
		r.schedulePending(delay, mistake)
	})
}

// replaceDisks wipes any subset of the disks but one, at once or in quick succession. If
// two of three are wiped at once, the third may be rolled back too. Its copy must list
// both as voters, since one wiped voter beside a rolled-back one is undetectable.
func (r *mistakeRun) replaceDisks() {
	machines := r.drawMachines()
	maxDelay := drawElement(r.scheduler, 0, 0, 100*time.Millisecond, time.Second)
	if len(machines) == api.ReplicaCount && maxDelay == 0 && r.stepCounts[stepConfigurationEntry] == 0 && r.drawBool(0.4) {
		old := machines[2].image.drawCrashImage(r.scheduler)
		r.schedulePending(r.drawDuration(0, time.Second), func() {
			r.replaceDisk("wiped_disk", machines[0], newDiskImage())
			r.replaceDisk("wiped_disk", machines[1], newDiskImage())
			r.replaceDisk("rolled_back_disk", machines[2], old)
		})
		return
	}
	for _, m := range machines[:r.drawInt(2, len(machines)-1)] {
		r.schedulePending(r.drawDuration(0, maxDelay), func() { r.replaceDisk("wiped_disk", m, newDiskImage()) })
	}
}

// replaceDisk may also start the node without its flags at first.
func (r *mistakeRun) replaceDisk(name string, m *machine, image *diskImage) {
	r.recordFault(name, "n%d", m.id)
	r.crashNode(m, r.drawCrashKind(), r.drawFaultDuration()>>r.drawInt(0, 6))
	if len(r.originals) == 0 {
		r.firstDiskPartitionIDs = storage.ListPartitionIDs(m.image.engine)
	}
	r.originals, m.image = append(r.originals, originalDisk{m, m.image}), image
	if config := m.config; r.drawBool(0.2) {
		r.recordFault("missing_flags", "n%d", m.id)
		m.config.InitialNodes, m.config.SplitKeys = nil, nil
		r.schedulePending(r.drawFaultDuration(), func() {
			m.crashProcess(crashKill)
			m.config = config
			m.startProcess()
		})
	}
}

// drawMachines returns all machines in a random order.
func (r *mistakeRun) drawMachines() []*machine {
	machines := slices.Clone(r.machines)
	r.random.Shuffle(len(machines), func(a, b int) { machines[a], machines[b] = machines[b], machines[a] })
	return machines
}

// restartFrom starts the node from another disk, and returns the one that it had.
func (m *machine) restartFrom(image *diskImage) (previous *diskImage) {
	m.crashProcess(crashKill)
	previous, m.image = m.image, image
	m.startProcess()
	return previous
}

// settleDuration outlasts delayed messages, a report of lost voters, and the dead timeout.
const settleDuration = 7 * time.Second

// waitForLostPartitions waits until each partition either has caught up everywhere or says
// that it has lost too many disks, and returns the latter.
func (c *cluster) waitForLostPartitions() (lost []*api.Descriptor) {
	for range 2 {
		c.sleepFor(settleDuration / 2)
		c.waitUntil("each partition is healthy or gives a reason", func() error {
			statuses, err := c.getPartitionStatuses(c.listOtherNodes(0)...)
			lost = nil
			for _, id := range slices.Sorted(maps.Keys(statuses)) {
				if partition := statuses[id].findLoss(); partition != nil {
					lost = append(lost, partition)
				} else if !hasCaughtUp(statuses, id) {
					return fmt.Errorf("partition %d:%s", id, statuses[id])
				}
			}
			return err
		})
	}
	c.counters["partitions_unavailable_after_loss"] += uint64(len(lost))
	return lost
}

// findLoss returns the newest descriptor if all voters' replicas give lossReason, or nil.
func (s partitionStatus) findLoss() (newest *api.Descriptor) {
	for nodeID, replica := range s {
		if replica.Route.Partition.HasVoter(nodeID) && !strings.Contains(replica.Detail, lossReason) {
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
func hasCaughtUp(statuses map[uint64]partitionStatus, partitionID uint64) bool {
	s := statuses[partitionID]
	partition := s.getLeader().GetRoute().GetPartition()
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
func isHeldByLostAncestor(statuses map[uint64]partitionStatus, child *api.Descriptor, nodeID uint64) bool {
	for id, s := range statuses {
		if held := s[nodeID].GetLog().GetPartition(); held != nil && id != api.MetadataPartitionID && held.ContainsKey(child.Start) && s.findLoss() != nil {
			return true
		}
	}
	return false
}

// recoverPartitions does what "partition recover --accept-loss" does.
func (c *cluster) recoverPartitions(lostNodeIDs ...uint64) *admin.RecoveryPlan {
	operator, ctx := c.control.connectAdmin(), c.control.newTimeoutContext(livenessTimeout)
	plan, err := operator.PlanRecovery(ctx, lostNodeIDs)
	c.requireSuccess("plan the recovery", err)
	c.requireSuccess("list the incomplete transactions", operator.ListIncompleteTransactions(ctx, plan))
	for _, p := range plan.Partitions {
		c.writeTrace("the recovery plan has %+v", *p)
		switch {
		case p.IsEmpty:
			c.counters["partitions_resumed_empty"]++
		case p.HasLoss():
			c.counters["partitions_resumed_with_loss"]++
		case p.SourceID != 0:
			c.counters["partitions_resumed_without_loss"]++
		default:
			c.counters["partitions_with_abandoned_voter"]++
		}
	}
	c.requireSuccess("recover the partitions", operator.RecoverPartitions(ctx, plan))
	return plan
}

func TestMistakeSeeds(t *testing.T) {
	runSeeds(t, runMistakeSeed, *seedCount, strings.Fields(`
		fault_original_disk fault_rolled_back_disk fault_lost_node fault_foreign_node fault_missing_flags
		refused_peer_messages ledger_incomplete_transactions ledger_status_expired
		partitions_resumed_empty partitions_resumed_with_loss partitions_resumed_without_loss partitions_with_abandoned_voter`))
}
