package unsaferecovery

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/transport"
)

const (
	// planTimeout is how long a plan waits for consistent reports. It exceeds a usual flush.
	planTimeout       = 20 * time.Second
	planRetryInterval = 200 * time.Millisecond
)

// errUnsettled ends a plan whose survey has overlapped a change.
var errUnsettled = errors.New("repeat the command in a few seconds")

// Plan says how the partitions that have lost their majority can serve again.
type Plan struct {
	// Partitions are in key order, with the metadata partition last.
	Partitions []*PartitionRecovery

	transactions map[api.TransactionID]*IncompleteTransaction
	// unconfirmed holds the commits on one partition that may have been reported as aborted.
	unconfirmed []*IncompleteTransaction
	survey      *admin.Survey
	lostNodeIDs []uint64
	// undecidedIDs are the partitions whose voters have yet to find out whether they have lost data.
	undecidedIDs []uint64
	// purgedBefore and maxClock are the highest of the partitions whose records were read.
	purgedBefore, maxClock int64
	// inheritedFrom holds logpb.PartitionState.InheritedFrom by ID of those partitions, if it is known.
	inheritedFrom map[uint64]int64
	// survivingHolders are the replicas that were read before the recovery, except the discarded ones.
	survivingHolders []*recordHolder
	// clockOffset is added to this process's wall time to date a loss.
	clockOffset time.Duration
	// pendingLossTimes holds a lower bound of api.Descriptor.LostBefore by ID of each partition that may
	// have resumed with one, until the second read has completed the report.
	pendingLossTimes map[uint64]int64
	// mayHaveResumed is set once a node may have executed a ResumePartition or AbandonVoters request.
	mayHaveResumed atomic.Bool
	// deferredHolders holds, by partition ID, the replicas whose outcomes PrepareReport has left for later.
	deferredHolders map[uint64]*recordHolder
	// earlierLosses is set by RepeatReport.
	earlierLosses []*api.Descriptor

	// resumedByID and replacements index the first indexedCount of Partitions.
	resumedByID  map[uint64]*PartitionRecovery
	replacements []*PartitionRecovery
	indexedCount int
}

func newPlan(s *admin.Survey, lostNodeIDs []uint64) *Plan {
	return &Plan{
		survey: s, lostNodeIDs: lostNodeIDs, transactions: map[api.TransactionID]*IncompleteTransaction{},
		inheritedFrom: map[uint64]int64{}, pendingLossTimes: map[uint64]int64{}, deferredHolders: map[uint64]*recordHolder{},
	}
}

// PartitionRecovery is the plan for one partition.
type PartitionRecovery struct {
	Partition *api.Descriptor
	// LostVoters is set if acknowledged commits may be lost. They were on these nodes only.
	LostVoters []uint64
	// UnconfirmedVoters is set if nothing shows a loss, but these voters have restarted without an answer
	// from all others. If one has an old disk, the commits that it shared only with a lost node are gone.
	UnconfirmedVoters []uint64
	// SourceID is the node from whose replica the partition resumes. It is 0 if a majority
	// remains, which only has to stop waiting for the lost node.
	SourceID uint64
	// IsEmpty is set if no replica has any of the partition's data.
	IsEmpty bool

	source *api.ReplicaStatus
	// sourcePartitionID is set if source belongs to a partition that this one replaces, or if this
	// is the first entry with deletesSource and that source.
	sourcePartitionID uint64
	// deletesSource is set if source is an old replica of an ancestor, which continues without it.
	deletesSource bool
	// children were split off after the end of the source's log, and resume with it.
	children []*api.Descriptor
	isChild  bool
	// ancestorIDs is set if the partition resumes from before its split. The records of
	// the rows that it then loses are in these partitions.
	ancestorIDs []uint64
}

// HasProvisionalID reports whether the partition replaces one whose descriptor is lost or ambiguous, and
// RecoverPartitions has not allocated its ID yet.
func (p *PartitionRecovery) HasProvisionalID() bool { return hasProvisionalID(p.Partition) }

func hasProvisionalID(partition *api.Descriptor) bool { return partition.Id > api.MetadataPartitionID }

// newProvisionalID returns the ID for the next entry of Partitions.
func (p *Plan) newProvisionalID() uint64 {
	return api.MetadataPartitionID + uint64(len(p.Partitions)) + 1
}

// HasLoss reports whether acknowledged commits may be lost.
func (p *PartitionRecovery) HasLoss() bool { return len(p.LostVoters) > 0 }

// GetLossStartTime returns the time, on the cluster's clock, after which commits may be lost without
// being listed. It is zero if that holds for any time, or if the partition has no loss.
func (p *PartitionRecovery) GetLossStartTime() time.Time {
	if !p.HasLoss() {
		return time.Time{}
	}
	return convertBound(p.source.GetClock())
}

// PlanRecovery changes nothing. lostNodeIDs are the nodes that will never return.
func (r *Runner) PlanRecovery(ctx context.Context, lostNodeIDs []uint64) (*Plan, error) {
	var previousLosses []*PartitionRecovery
	for deadline := r.platform.GetMonotonicTime() + planTimeout; ; {
		plan, err := r.buildRecoveryPlan(ctx, lostNodeIDs)
		// A survey is not atomic, so a concurrent split or move can appear as a loss in one of them.
		if err == nil && plan.HasLoss() && !slices.EqualFunc(plan.listLosses(), previousLosses, isSameLoss) {
			if previousLosses == nil {
				// The first plan may have taken longer than planTimeout.
				deadline = max(deadline, r.platform.GetMonotonicTime()+planRetryInterval)
			}
			previousLosses = plan.listLosses()
			plan, err = nil, fmt.Errorf("two surveys show different losses: %w", errUnsettled)
		}
		isUnsettled := errors.Is(err, errUnsettled) || err == nil && len(plan.undecidedIDs) > 0
		if !isUnsettled || r.platform.GetMonotonicTime() >= deadline || r.platform.Sleep(ctx, planRetryInterval) != nil {
			return plan, err
		}
	}
}

func (p *Plan) listLosses() []*PartitionRecovery {
	return slices.DeleteFunc(slices.Clone(p.Partitions), func(recovery *PartitionRecovery) bool { return !recovery.HasLoss() })
}

// isSameLoss also compares the starts, since different ranges can get the same provisional ID.
func isSameLoss(a, b *PartitionRecovery) bool {
	return a.Partition.Id == b.Partition.Id && a.Partition.Generation == b.Partition.Generation && bytes.Equal(a.Partition.Start, b.Partition.Start)
}

func (r *Runner) buildRecoveryPlan(ctx context.Context, lostNodeIDs []uint64) (*Plan, error) {
	s, err := r.admin.SurveyCluster(ctx)
	if err != nil {
		return nil, err
	}
	for _, id := range slices.Sorted(maps.Keys(s.Nodes)) {
		if s.Nodes[id].RecoveryLock.GetIsResuming() {
			return nil, fmt.Errorf("node %d is resuming a partition: %w", id, errUnsettled)
		}
	}
	conflicts, err := findConflictingSplits(s)
	if err != nil {
		return nil, err
	}
	partitions := listPlannedPartitions(s, conflicts)
	for _, id := range lostNodeIDs {
		hasReplica := slices.ContainsFunc(partitions, func(partition *api.Descriptor) bool { return partition.HasReplica(id) })
		if s.Nodes[id] != nil {
			return nil, fmt.Errorf("node %d is not lost: it has just answered", id)
		} else if s.Failures[id] == nil && !hasReplica {
			return nil, fmt.Errorf("node %d is not a member of the cluster", id)
		}
	}
	plan := newPlan(s, lostNodeIDs)
	for index, partition := range partitions {
		var nextStart []byte
		if index+1 < len(partitions) {
			nextStart = partitions[index+1].Start
		}
		// The lost replicas may have been the only ones to know of either half of a split.
		if len(nextStart) > 0 && partition.ContainsKey(nextStart) {
			partition = proto.CloneOf(partition)
			partition.End = nextStart
			partition.RangeGeneration++
		}
		plannedCount := len(plan.Partitions)
		if group := conflicts[string(partition.Start)]; group != nil && partition.Id != api.MetadataPartitionID {
			err = plan.addReplacement(partition, group)
		} else {
			err = plan.addPartition(partition)
		}
		if err != nil {
			return nil, fmt.Errorf("partition %d: %w", partition.Id, err)
		}
		if len(plan.Partitions) == plannedCount && isUndecided(s, partition) {
			plan.undecidedIDs = append(plan.undecidedIDs, partition.Id)
		}
		if !bytes.Equal(partition.End, nextStart) {
			plan.addUnknownChild(partition, nextStart)
		}
	}
	if err := plan.checkAllNodesAnswer(); err != nil {
		return nil, err
	}
	if err := plan.checkAllPartitionsAnswer(partitions); err != nil {
		return nil, err
	}
	for _, recovery := range plan.Partitions {
		if recovery.IsEmpty || recovery.isChild {
			recovery.ancestorIDs = listAncestors(s.ListPartitions(), recovery.Partition)
		}
	}
	return plan, nil
}

// isUndecided reports whether the voters of partition all run, lack a recovered majority, and
// are still comparing their logs. They report a loss only after that.
func isUndecided(s *admin.Survey, partition *api.Descriptor) bool {
	var recoveredCount, pendingCount int
	for _, nodeID := range partition.Voters {
		switch replica := s.Replicas[partition.Id][nodeID]; {
		case s.Nodes[nodeID] == nil && !transport.IsWaiting(s.Failures[nodeID]):
			return false
		case replica != nil && replica.State != api.ReplicaState_REPLICA_STATE_RECOVERING:
			recoveredCount++
		case replica.GetRoute().GetLeaderId() == 0:
			pendingCount++
		}
	}
	return pendingCount > 0 && recoveredCount <= len(partition.Voters)/2
}

// CheckComplete returns an error if partitions outside the plan may need a recovery too.
func (p *Plan) CheckComplete() error {
	if len(p.undecidedIDs) == 0 {
		return nil
	}
	return fmt.Errorf("the voters of %d partitions, such as partition %d, have not yet reported whether they have lost data: %w",
		len(p.undecidedIDs), p.undecidedIDs[0], errUnsettled)
}

// checkAllNodesAnswer refuses a loss whose report could miss the records on a silent node.
func (p *Plan) checkAllNodesAnswer() error {
	nodeIDs := slices.Collect(maps.Keys(p.survey.Failures))
	for _, partition := range p.survey.Partitions {
		nodeIDs = append(nodeIDs, partition.ListReplicas()...)
	}
	nodeIDs = slices.DeleteFunc(nodeIDs, func(id uint64) bool { return p.survey.Nodes[id] != nil || p.isLost(id) })
	if !p.HasLoss() || len(nodeIDs) == 0 {
		return nil
	}
	slices.Sort(nodeIDs)
	return fmt.Errorf("nodes %v do not answer, and may have the only records of incomplete transactions: start them, or name them in --lost-nodes", slices.Compact(nodeIDs))
}

// checkAllPartitionsAnswer refuses a plan if an earlier run may have resumed one of partitions, and
// only silent nodes have its loss time. The planned partitions would accept its lost votes.
func (p *Plan) checkAllPartitionsAnswer(partitions []*api.Descriptor) error {
	isAccountedFor := func(nodeID uint64) bool { return p.survey.Nodes[nodeID] != nil || p.isLost(nodeID) }
	for _, partition := range partitions {
		// Only a leader proves that the surveyed replicas have not missed an unsafe recovery.
		hasLeader := slices.ContainsFunc(partition.Voters, func(nodeID uint64) bool {
			return p.survey.Replicas[partition.Id][nodeID].GetState() == api.ReplicaState_REPLICA_STATE_LEADER
		})
		nodeIDs := slices.DeleteFunc(partition.ListReplicas(), isAccountedFor)
		if len(p.Partitions) > 0 && partition.Id != api.MetadataPartitionID && !hasLeader && len(nodeIDs) > 0 {
			return fmt.Errorf("nodes %v do not answer, and an earlier run may have resumed their partition %d: start them, or name them in --lost-nodes", nodeIDs, partition.Id)
		}
	}
	return nil
}

func (p *Plan) isLost(nodeID uint64) bool { return slices.Contains(p.lostNodeIDs, nodeID) }

// addPartition plans the recovery of partition, if it needs one.
func (p *Plan) addPartition(partition *api.Descriptor) error {
	replicas, logs := p.survey.Replicas[partition.Id], map[uint64]*api.RecoveryReply{}
	var hasLeader, isBlocked, isRecovering bool
	for nodeID, replica := range replicas {
		hasLeader = hasLeader || replica.State == api.ReplicaState_REPLICA_STATE_LEADER
		isRecovering = isRecovering || replica.State == api.ReplicaState_REPLICA_STATE_RECOVERING && partition.HasVoter(nodeID)
		if isBlocked = isBlocked || len(replica.MarkedVoters) > 0; replica.Log != nil {
			logs[nodeID] = replica.Log
		}
	}
	// A leader does not notice that the follower on which it depends waits for a lost voter.
	voterIDs := api.ListPossibleVoters(partition, logs)
	hasLostMajority := api.HasLostMajority(partition, logs, p.lostNodeIDs) || !hasLeader && api.HasBlockedCandidate(partition, logs, p.lostNodeIDs)
	if hasLeader && !hasLostMajority && (!isRecovering || !slices.ContainsFunc(voterIDs, p.isLost)) {
		return nil
	}
	nodeIDs := append(voterIDs, partition.Learners...)
	if !isBlocked && !slices.ContainsFunc(nodeIDs, p.isLost) {
		return nil
	}
	for _, id := range nodeIDs {
		switch {
		case p.survey.Nodes[id] == nil && !p.isLost(id):
			return fmt.Errorf("node %d does not answer, and may have the best replica: start it, or name it in --lost-nodes", id)
		case replicas[id] != nil && logs[id] == nil:
			return fmt.Errorf("its replica on node %d still follows a leader: %w", id, errUnsettled)
		case replicas[id] == nil && partition.HasVoter(id) && !p.isLost(id):
			// A node creates each voter that its directory lists, even on an empty disk.
			return fmt.Errorf("node %d has not reported its replica: %w", id, errUnsettled)
		}
	}
	recovery := &PartitionRecovery{Partition: partition, LostVoters: api.FindLostVoters(partition, logs)}
	if !recovery.HasLoss() && api.LacksCommittedDescriptor(partition, logs) {
		recovery.LostVoters = slices.Sorted(slices.Values(partition.Voters))
	}
	for _, id := range voterIDs {
		if !recovery.HasLoss() && logs[id].GetIsRecovering() {
			recovery.UnconfirmedVoters = append(recovery.UnconfirmedVoters, id)
		}
	}
	if recovery.HasLoss() || hasLostMajority {
		p.selectSource(recovery)
	}
	p.Partitions = append(p.Partitions, recovery)
	return nil
}

// addUnknownChild gives the keys from the end of previous to end a new partition, unless a
// replica is about to create theirs. Its descriptor was then lost with all its replicas.
func (p *Plan) addUnknownChild(previous *api.Descriptor, end []byte) {
	if p.awaitsSplit(previous.End) {
		return
	}
	recovery := &PartitionRecovery{LostVoters: slices.Sorted(slices.Values(previous.ListReplicas()))}
	if planned := p.findUnsafeRecovery(previous.Id); planned != nil {
		previous, recovery.SourceID = planned.Partition, planned.SourceID
		if planned.HasLoss() {
			recovery.LostVoters = planned.LostVoters
		}
	} else if index := slices.IndexFunc(previous.Voters, func(id uint64) bool { return p.survey.Nodes[id] != nil }); index >= 0 {
		recovery.SourceID = previous.Voters[index]
	}
	child := proto.CloneOf(previous)
	child.Id, child.Start, child.End, child.Generation = p.newProvisionalID(), previous.End, end, 0
	child.ReplacedIds = nil
	p.survey.AddPartition(child)
	recovery.Partition = child
	p.selectSource(recovery)
	p.Partitions = append(p.Partitions, recovery)
}

// findUnsafeRecovery returns the plan's entry that resumes partitionID from one replica, or nil.
func (p *Plan) findUnsafeRecovery(partitionID uint64) *PartitionRecovery {
	p.updateIndex()
	return p.resumedByID[partitionID]
}

// updateIndex adds the new entries of Partitions. An indexedCount of 0 rebuilds the index.
func (p *Plan) updateIndex() {
	if p.indexedCount == 0 {
		p.resumedByID, p.replacements = map[uint64]*PartitionRecovery{}, nil
	}
	for ; p.indexedCount < len(p.Partitions); p.indexedCount++ {
		recovery := p.Partitions[p.indexedCount]
		if id := recovery.Partition.Id; recovery.SourceID != 0 && p.resumedByID[id] == nil {
			p.resumedByID[id] = recovery
		}
		if len(recovery.Partition.ReplacedIds) > 0 {
			p.replacements = append(p.replacements, recovery)
		}
	}
}

// awaitsSplit reports whether a replica still holds key, and can get the split from its
// partition's log. An unsafe recovery ends that log.
func (p *Plan) awaitsSplit(key []byte) bool {
	for id, replicas := range p.survey.Replicas {
		for nodeID, replica := range replicas {
			if replica.SplitOffRowsTimestamp != nil && !replica.Route.Partition.ExpectsVoteOf(nodeID) {
				continue
			}
			applied := replica.GetLog().GetPartition()
			holdsKey := id != api.MetadataPartitionID && applied != nil && replica.AppliedIndex > 0 && applied.ContainsKey(key)
			if holdsKey && applied.GetUnsafeRecoveryCount() == p.survey.Partitions[id].GetUnsafeRecoveryCount() && p.findUnsafeRecovery(id) == nil {
				return true
			}
		}
	}
	return false
}

// selectSource takes the newest log, as an election would. Without any, it takes the rows
// of an ancestor that has missed the split, and without one the partition starts empty.
func (p *Plan) selectSource(recovery *PartitionRecovery) {
	partition := recovery.Partition
	for _, nodeID := range partition.ListReplicas() {
		replica := p.survey.Replicas[partition.Id][nodeID]
		if replica != nil && (recovery.source == nil || recovery.source.Log.Last.IsOlderThan(replica.Log.Last)) {
			recovery.SourceID, recovery.source = nodeID, replica
		}
	}
	if recovery.HasLoss() {
		p.selectRemovedSource(recovery)
	}
	if recovery.IsEmpty = recovery.source.GetAppliedIndex() == 0; recovery.IsEmpty {
		if carrier := p.selectAncestorSource(recovery); carrier != nil {
			defer func() { carrier.children = append(carrier.children, recovery.Partition) }()
		}
	}
	if recovery.SourceID == 0 {
		recovery.SourceID = p.findSpareNode(partition, 0)
	}
	recovery.Partition = p.assignReplicas(partition, recovery.SourceID)
}

// selectRemovedSource replaces the source by a newer replica that was moved away while its node was down.
func (p *Plan) selectRemovedSource(recovery *PartitionRecovery) {
	partition := recovery.Partition
	for _, nodeID := range slices.Sorted(maps.Keys(p.survey.Replicas[partition.Id])) {
		replica, best := p.survey.Replicas[partition.Id][nodeID], recovery.source
		if partition.HasReplica(nodeID) || replica.Log == nil || replica.AppliedIndex == 0 || !replica.Log.Partition.ContainsRange(partition) {
			continue
		}
		// Of diverged logs, that of the newest descriptor is kept. They report no clock, like logs without writes.
		mayBeSuperseded := (best.GetClock() == 0 || replica.Clock == 0) && replica.Log.Partition.Generation < best.GetLog().GetPartition().GetGeneration()
		if best.GetAppliedIndex() == 0 || !mayBeSuperseded && best.Log.Last.IsOlderThan(replica.Log.Last) {
			recovery.SourceID, recovery.source = nodeID, replica
		}
	}
}

// findSpareNode returns the reachable node with the fewest replicas that has none of partition, or 0.
// It skips a removed replica with a newer log than that of sourceID, for which the source would refuse to resume.
func (p *Plan) findSpareNode(partition *api.Descriptor, sourceID uint64) (spareID uint64) {
	nodes, replicas := p.survey.Nodes, p.survey.Replicas[partition.Id]
	sourceLog := replicas[sourceID].GetLog()
	for _, id := range slices.Sorted(maps.Keys(nodes)) {
		if log := replicas[id].GetLog(); log != nil && sourceLog != nil && sourceLog.Last.IsOlderThan(log.Last) {
			continue
		}
		if !partition.HasReplica(id) && (spareID == 0 || len(nodes[id].Replicas) < len(nodes[spareID].Replicas)) {
			spareID = id
		}
	}
	return spareID
}

// assignReplicas makes sourceID a replica, and gives it a reachable learner if possible,
// since a sole voter adds none by itself. Each takes the place of another replica.
func (p *Plan) assignReplicas(partition *api.Descriptor, sourceID uint64) *api.Descriptor {
	assigned := proto.CloneOf(partition)
	assigned.Voters, assigned.Learners = partition.ListReplicas(), nil
	replaceReplica := func(nodeID uint64) {
		index := max(slices.IndexFunc(assigned.Voters, p.isLost), 0)
		if assigned.Voters[index] == assigned.Leaving {
			assigned.Leaving = 0
		}
		assigned.Voters[index] = nodeID
	}
	if !assigned.HasVoter(sourceID) {
		replaceReplica(sourceID)
	}
	reachableCount := len(slices.DeleteFunc(slices.Clone(assigned.Voters), p.isLost))
	if spareID := p.findSpareNode(assigned, sourceID); reachableCount == 1 && len(assigned.Voters) > 1 && spareID != 0 {
		replaceReplica(spareID)
	}
	return assigned
}
