package unsaferecovery

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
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

// ListIncompleteTransactions prepares plan.ListTransactions. If the plan has a loss, it reads the
// retained outcomes of every partition.
func (r *Runner) ListIncompleteTransactions(ctx context.Context, plan *Plan) error {
	for _, partition := range plan.survey.ListPartitions() {
		var discarded []*recordHolder
		for _, nodeID := range listRecordHolders(plan.survey, partition.Id) {
			holder := plan.newRecordHolder(partition.Id, nodeID)
			if holder.keptRanges == nil {
				discarded = append(discarded, holder)
				continue
			}
			plan.survivingHolders = append(plan.survivingHolders, holder)
			if err := r.readIncompleteTransactions(ctx, plan, holder); err != nil {
				return err
			}
		}
		for _, holder := range discarded {
			if err := r.readDiscardedCommits(ctx, plan, holder); err != nil {
				return err
			}
		}
	}
	return nil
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

// newIncompleteQuery returns the request for the first page of a partition.
func (p *Plan) newIncompleteQuery(partitionID uint64) *api.ListIncomplete {
	query := &api.ListIncomplete{PartitionId: partitionID, Clocks: map[uint64]int64{}}
	lowerClock := func(id uint64, clock int64) {
		if current, isSet := query.Clocks[id]; !isSet || clock < current {
			query.Clocks[id] = clock
		}
	}
	for _, recovery := range p.Partitions {
		if !recovery.mayLoseRows() {
			continue
		}
		clock := recovery.source.GetClock()
		lowerClock(recovery.Partition.Id, clock)
		for _, id := range recovery.Partition.ReplacedIds {
			lowerClock(id, 0)
		}
		// An earlier loss may have left the records of an ancestor's commits only on their other participants.
		for _, id := range recovery.ancestorIDs {
			if p.survey.Partitions[id].GetUnsafeRecoveryCount() > 0 {
				lowerClock(id, clock)
			}
		}
		// A split in a diverged log takes keys from the resumed one, which has no record of that split.
		losesKeys := cmp.Or(recovery.sourcePartitionID, recovery.Partition.Id) == partitionID && recovery.hasDivergedSource() &&
			!bytes.Equal(recovery.source.Log.Partition.End, recovery.Partition.End)
		if (losesKeys || slices.Contains(recovery.ancestorIDs, partitionID)) && (query.DescendantClock == nil || clock < *query.DescendantClock) {
			query.DescendantClock = &clock
		}
	}
	return query
}

func (r *Runner) visitIncompletePages(ctx context.Context, plan *Plan, partitionID, nodeID uint64, visit func(*api.IncompleteTransactions)) error {
	query := plan.newIncompleteQuery(partitionID)
	for hasMore := len(query.Clocks) > 0; hasMore; hasMore = len(query.Cursor) > 0 {
		response, err := r.router.CallNode(ctx, nodeID, &api.Request{Body: &api.Request_ListIncomplete{ListIncomplete: query}}, admin.NodeTimeout)
		if err != nil {
			return fmt.Errorf("list the transactions of partition %d: %w", partitionID, err)
		}
		visit(response.GetIncomplete())
		query.Cursor = response.GetIncomplete().GetCursor()
	}
	return nil
}

// readIncompleteTransactions reads a replica whose applied entries all survive.
func (r *Runner) readIncompleteTransactions(ctx context.Context, plan *Plan, holder *recordHolder) error {
	partitionID, nodeID := holder.partition.Id, holder.nodeID
	lostDescendants := plan.listLostDescendants(holder.partition)
	return r.visitIncompletePages(ctx, plan, partitionID, nodeID, func(page *api.IncompleteTransactions) {
		for _, record := range page.GetTransactions() {
			if record.State != api.UnconfirmedState {
				transaction := plan.ensureTransaction(record)
				transaction.mayLackRows[partitionID] = plan.mayLackSplitOffRows(record, holder.partition, lostDescendants)
				if transaction.States[partitionID] = record.State; record.State != api.DiscardedState && holder.keptRanges != nil {
					transaction.holders = append(transaction.holders, holder)
				}
			} else if recovery := plan.findUnsafeRecovery(partitionID); recovery != nil && recovery.SourceID == nodeID {
				plan.unconfirmed = append(plan.unconfirmed, &IncompleteTransaction{ID: api.TransactionID(record.Id), Participants: record.Participants, States: map[uint64]string{partitionID: record.State}})
			}
		}
		plan.purgedBefore, plan.maxClock = max(plan.purgedBefore, page.GetPurgedBefore()), max(plan.maxClock, page.GetClock())
		holder.inheritedFrom = page.GetInheritedFrom()
		plan.inheritedFrom[partitionID] = max(plan.inheritedFrom[partitionID], holder.inheritedFrom)
	})
}

// readDiscardedCommits adds the commits of a discarded replica that the surviving ones have not
// listed. If those may have purged the record, nothing shows whether they have the rows.
func (r *Runner) readDiscardedCommits(ctx context.Context, plan *Plan, holder *recordHolder) error {
	partitionID := holder.partition.Id
	return r.visitIncompletePages(ctx, plan, partitionID, holder.nodeID, func(page *api.IncompleteTransactions) {
		for _, record := range page.GetTransactions() {
			if record.State != api.CommittedState {
				continue
			}
			transaction, state := plan.ensureTransaction(record), api.DiscardedState
			if transaction.ID.StartTime() < plan.purgedBefore {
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

// ListTransactions returns, in ID order, what ListIncompleteTransactions and
// RecoverPartitions have found.
func (p *Plan) ListTransactions() []*IncompleteTransaction {
	transactions := slices.SortedFunc(maps.Values(p.transactions), func(a, b *IncompleteTransaction) int { return bytes.Compare(a.ID[:], b.ID[:]) })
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
func (p *Plan) ListUnconfirmedCommits() []*IncompleteTransaction { return p.unconfirmed }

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
