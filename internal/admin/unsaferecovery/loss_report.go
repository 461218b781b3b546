package unsaferecovery

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
)

// unknownState is the state of a commit whose only record is in a discarded replica, and has
// expired in the resumed one if that ever had it. It is also that of a part whose range resumes
// from logs with and without the commit, or has lost a half that may have been split off later.
const unknownState = "unknown"

// IncompleteTransaction spans a partition that has lost data, and may have been acknowledged.
type IncompleteTransaction struct {
	ID           api.TransactionID
	Participants []uint64
	// States holds the state of api.IncompleteTransaction, or unknownState, by partition ID.
	States map[uint64]string

	// holders are the replicas with a committed record, and the surviving ones with a prepared record.
	holders []*recordHolder
	// mayLackRows holds the latest result of mayLackSplitOffRows by partition ID.
	mayLackRows map[uint64]bool
}

// ListIncompleteTransactions completes plan.ListTransactions without a recovery. If the plan has a loss,
// it reads the retained outcomes of every partition.
func (r *Runner) ListIncompleteTransactions(ctx context.Context, plan *Plan) error {
	return r.readSurveyedReplicas(ctx, plan, false)
}

// PrepareReport reads only the records that RecoverPartitions changes or discards, and leaves
// the other outcomes to that. Its duration does not depend on their number.
func (r *Runner) PrepareReport(ctx context.Context, plan *Plan) error {
	return r.readSurveyedReplicas(ctx, plan, true)
}

// partitionHolders are the replicas of one partition that the report reads.
type partitionHolders struct {
	surviving, discarded []*recordHolder
	selection            recordSelection
}

func (r *Runner) readSurveyedReplicas(ctx context.Context, plan *Plan, canDefer bool) error {
	reader, candidates := r.newPlanReader(plan), plan.listRecoveriesWithAncestors()
	if len(reader.clocks) == 0 {
		return nil
	}
	var groups []partitionHolders
	for _, partition := range plan.survey.ListPartitions() {
		var group partitionHolders
		for _, nodeID := range listRecordHolders(plan.survey, partition.Id) {
			if holder := plan.newRecordHolder(partition.Id, nodeID); holder.keptRanges == nil {
				group.discarded = append(group.discarded, holder)
			} else {
				holder.lostDescendants = listLostDescendants(candidates, holder.partition)
				group.surviving = append(group.surviving, holder)
			}
		}
		plan.survivingHolders = append(plan.survivingHolders, group.surviving...)
		_, isAncestor := reader.descendantClocks[partition.Id]
		if canDefer && !isAncestor && len(group.surviving) > 0 && len(group.discarded) == 0 && plan.keepsOutcomes(partition.Id, group.surviving) {
			group.selection.omitsOutcomes, plan.deferredHolders[partition.Id] = true, group.surviving[len(group.surviving)-1]
		}
		groups = append(groups, group)
	}
	workerCount := scansPerNode * len(plan.survey.Nodes)
	if canDefer {
		workerCount = maxParallelCount
	}
	return runParallel(ctx, r.Progress.startStage("reading the records of the partitions", len(groups)), workerCount, groups, func(group partitionHolders) error {
		for _, holder := range group.surviving {
			if err := plan.readIncompleteTransactions(ctx, reader, holder, group.selection); err != nil {
				return err
			}
		}
		for _, holder := range group.discarded {
			if err := plan.readDiscardedCommits(ctx, reader, holder); err != nil {
				return err
			}
		}
		return nil
	})
}

// keepsOutcomes reports whether partitionID will serve with the outcomes of holders, under the same ID and range.
func (p *Plan) keepsOutcomes(partitionID uint64, holders []*recordHolder) bool {
	return partitionID != api.MetadataPartitionID && !slices.Contains(p.undecidedIDs, partitionID) && !slices.ContainsFunc(holders, func(holder *recordHolder) bool {
		recovery := p.findRecoveryOfReplica(partitionID, holder.nodeID)
		return recovery != nil && !recovery.isIndependent()
	})
}

// listRecordHolders returns nodes whose logs together hold every surviving commit of a
// partition, provided that all surviving nodes have answered. That is the serving leader
// of the highest term, or else every replica with data, the most advanced one last.
func listRecordHolders(s *admin.Survey, partitionID uint64) []uint64 {
	replicas := s.Replicas[partitionID]
	nodeIDs := slices.Sorted(maps.Keys(replicas))
	for _, id := range nodeIDs {
		hasLaterTerm := func(otherID uint64) bool { return replicas[otherID].Route.Term > replicas[id].Route.Term }
		if replicas[id].State == api.ReplicaState_REPLICA_STATE_LEADER && !slices.ContainsFunc(nodeIDs, hasLaterTerm) {
			return []uint64{id}
		}
	}
	slices.SortStableFunc(nodeIDs, func(a, b uint64) int { return cmp.Compare(replicas[a].AppliedIndex, replicas[b].AppliedIndex) })
	return slices.DeleteFunc(nodeIDs, func(id uint64) bool { return replicas[id].AppliedIndex == 0 })
}

// findRecoveryOfReplica returns the entry that resumes or replaces the replica on nodeID, or nil.
func (p *Plan) findRecoveryOfReplica(partitionID, nodeID uint64) *PartitionRecovery {
	return cmp.Or(p.findReplacement(p.survey.Replicas[partitionID][nodeID].GetLog().GetPartition()), p.findUnsafeRecovery(partitionID))
}

// discardsCommitsOf reports whether the replica on nodeID may have applied entries that the
// resumed log lacks. A replica that has diverged reports no clock.
func (p *Plan) discardsCommitsOf(partitionID, nodeID uint64) bool {
	recovery, replica := p.findRecoveryOfReplica(partitionID, nodeID), p.survey.Replicas[partitionID][nodeID]
	if recovery == nil || !recovery.HasLoss() || recovery.source == replica {
		return false
	}
	source := recovery.source
	return recovery.IsEmpty || recovery.isChild || source.Clock == 0 || replica.Log != nil && (replica.Clock == 0 ||
		replica.AppliedIndex > source.Log.Last.GetIndex() || replica.Log.Partition.GetUnsafeRecoveryCount() != source.Log.Partition.GetUnsafeRecoveryCount())
}

// readIncompleteTransactions reads a replica whose applied entries all survive.
func (p *Plan) readIncompleteTransactions(ctx context.Context, reader *recordReader, holder *recordHolder, selection recordSelection) error {
	partitionID, nodeID := holder.partition.Id, holder.nodeID
	return reader.visitPages(ctx, partitionID, nodeID, selection, func(page *api.IncompleteTransactions) {
		for _, record := range page.GetTransactions() {
			if record.State != api.UnconfirmedState {
				p.addSurvivingRecord(holder, record)
			} else if recovery := p.findUnsafeRecovery(partitionID); recovery != nil && recovery.SourceID == nodeID {
				p.unconfirmed = append(p.unconfirmed, &IncompleteTransaction{ID: api.TransactionID(record.Id), Participants: record.Participants, States: map[uint64]string{partitionID: record.State}})
			}
		}
		p.purgedBefore, p.maxClock = max(p.purgedBefore, page.GetPurgedBefore()), max(p.maxClock, page.GetClock())
		holder.inheritedFrom, holder.clock = page.GetInheritedFrom(), page.GetClock()
		p.inheritedFrom[partitionID] = max(p.inheritedFrom[partitionID], holder.inheritedFrom)
	})
}

func (p *Plan) addSurvivingRecord(holder *recordHolder, record *api.IncompleteTransaction) {
	partitionID, transaction := holder.partition.Id, p.ensureTransaction(record)
	transaction.mayLackRows[partitionID] = p.mayLackSplitOffRows(record, holder.partition, holder.lostDescendants)
	if transaction.States[partitionID] = record.State; record.State != api.DiscardedState && holder.keptRanges != nil {
		transaction.holders = append(transaction.holders, holder)
	}
}

// readDiscardedCommits adds the commits of a discarded replica that the surviving ones have not
// listed. If those may have purged the record, nothing shows whether they have the rows.
func (p *Plan) readDiscardedCommits(ctx context.Context, reader *recordReader, holder *recordHolder) error {
	partitionID := holder.partition.Id
	return reader.visitPages(ctx, partitionID, holder.nodeID, recordSelection{}, func(page *api.IncompleteTransactions) {
		for _, record := range page.GetTransactions() {
			if record.State != api.CommittedState {
				continue
			}
			transaction, state := p.ensureTransaction(record), api.DiscardedState
			if transaction.ID.StartTime() < p.purgedBefore {
				state = unknownState
			}
			transaction.States[partitionID] = cmp.Or(transaction.States[partitionID], state)
			transaction.holders = append(transaction.holders, holder)
		}
	})
}

// ensureTransaction returns the entry of the transaction of record, with its participants added.
func (p *Plan) ensureTransaction(record *api.IncompleteTransaction) *IncompleteTransaction {
	id := api.TransactionID(record.Id)
	transaction := p.transactions[id]
	if transaction == nil {
		transaction = &IncompleteTransaction{ID: id, States: map[uint64]string{}, mayLackRows: map[uint64]bool{}}
		p.transactions[id] = transaction
	}
	transaction.Participants = slices.Compact(slices.Sorted(slices.Values(append(transaction.Participants, record.Participants...))))
	return transaction
}

// ListTransactions returns, in ID order, what the Runner has found.
func (p *Plan) ListTransactions() []*IncompleteTransaction {
	transactions := slices.SortedFunc(maps.Values(p.transactions), compareIDs)
	descendants := p.indexPartialDescendants()
	for index, transaction := range transactions {
		states := p.resolveStates(transaction, descendants)
		for partitionID, mayLackRows := range transaction.mayLackRows {
			if mayLackRows {
				states[partitionID] = unknownState
			}
		}
		transactions[index] = &IncompleteTransaction{ID: transaction.ID, Participants: transaction.Participants, States: states}
	}
	return transactions
}

// ListUnconfirmedCommits returns the commits on one partition that the recovery applies whole,
// although they may have been reported as aborted.
func (p *Plan) ListUnconfirmedCommits() []*IncompleteTransaction {
	return slices.SortedFunc(slices.Values(p.unconfirmed), compareIDs)
}

func compareIDs(a, b *IncompleteTransaction) int { return bytes.Compare(a.ID[:], b.ID[:]) }

func (p *PartitionRecovery) mayLoseRows() bool {
	return p.HasLoss() && p.Partition.Id != api.MetadataPartitionID
}

// listAncestors returns the IDs of the partitions that have held the range of child before
// a split. partitions is in key order.
//
// A split raises the range generation of both halves, and the lower half keeps the ID. The
// generations are therefore the depths of the leaves of binary trees, which determine those
// trees. If a descriptor was lost, they do not, and every earlier half may be an ancestor.
func listAncestors(partitions []*api.Descriptor, child *api.Descriptor) (ancestorIDs []uint64) {
	// The stacks hold the complete subtrees whose right siblings are incomplete.
	var stackIDs, stackDepths, earlierIDs []uint64
	var previousEnd []byte
	isContiguous := true
	for _, partition := range partitions {
		if partition.Id == api.MetadataPartitionID {
			continue
		}
		id, depth := partition.Id, partition.RangeGeneration
		if id == child.Id {
			ancestorIDs = slices.Clone(stackIDs)
		} else if depth > 1 && bytes.Compare(partition.Start, child.Start) < 0 {
			earlierIDs = append(earlierIDs, id)
		}
		isContiguous, previousEnd = isContiguous && bytes.Equal(partition.Start, previousEnd), partition.End
		for top := len(stackIDs) - 1; top >= 0 && stackDepths[top] == depth; top-- {
			id, depth, stackIDs, stackDepths = stackIDs[top], depth-1, stackIDs[:top], stackDepths[:top]
		}
		if depth > 1 {
			stackIDs, stackDepths = append(stackIDs, id), append(stackDepths, depth)
		}
	}
	if !isContiguous || len(stackIDs) > 0 {
		return earlierIDs
	}
	return ancestorIDs
}
