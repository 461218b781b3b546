package admin

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// resumeTimeout covers a flush of the node's engine.
const resumeTimeout = time.Minute

// IncompleteTransaction spans a partition that has lost data, and may have been acknowledged.
type IncompleteTransaction struct {
	ID           api.TransactionID
	Participants []uint64
	// States holds the state of api.IncompleteTransaction by partition ID.
	States map[uint64]string
}

// HasLoss reports whether a partition may have lost acknowledged commits.
func (p *RecoveryPlan) HasLoss() bool {
	return slices.ContainsFunc(p.Partitions, (*PartitionRecovery).HasLoss)
}

// ListIncompleteTransactions sets plan.Transactions. If the plan has a loss, it reads the
// retained outcomes of every partition.
func (a *Admin) ListIncompleteTransactions(ctx context.Context, plan *RecoveryPlan) error {
	for _, partition := range plan.survey.listPartitions() {
		var nodeID, appliedIndex uint64
		replicas := plan.survey.replicas[partition.Id]
		for _, id := range slices.Sorted(maps.Keys(replicas)) {
			if replicas[id].AppliedIndex > appliedIndex {
				nodeID, appliedIndex = id, replicas[id].AppliedIndex
			}
		}
		if nodeID == 0 {
			continue
		}
		if err := a.readIncompleteTransactions(ctx, plan, partition.Id, nodeID); err != nil {
			return err
		}
	}
	return nil
}

func (a *Admin) readIncompleteTransactions(ctx context.Context, plan *RecoveryPlan, partitionID, nodeID uint64) error {
	clocks := map[uint64]int64{}
	for _, recovery := range plan.Partitions {
		if recovery.HasLoss() && recovery.Partition.Id != api.MetadataPartitionID {
			clocks[recovery.Partition.Id] = recovery.source.GetClock()
		}
	}
	var cursor []byte
	for hasMore := len(clocks) > 0; hasMore; hasMore = len(cursor) > 0 {
		request := &api.ListIncomplete{PartitionId: partitionID, Clocks: clocks, Cursor: cursor}
		response, err := a.router.CallNode(ctx, nodeID, &api.Request{Body: &api.Request_ListIncomplete{ListIncomplete: request}}, nodeTimeout)
		if err != nil {
			return fmt.Errorf("list the transactions of partition %d: %w", partitionID, err)
		}
		for _, record := range response.GetIncomplete().GetTransactions() {
			plan.addTransaction(partitionID, record)
		}
		cursor = response.GetIncomplete().GetCursor()
	}
	return nil
}

func (p *RecoveryPlan) addTransaction(partitionID uint64, record *api.IncompleteTransaction) {
	index, found := slices.BinarySearchFunc(p.Transactions, record.Id, func(t *IncompleteTransaction, id []byte) int { return bytes.Compare(t.ID[:], id) })
	if !found {
		p.Transactions = slices.Insert(p.Transactions, index, &IncompleteTransaction{ID: api.TransactionID(record.Id), States: map[uint64]string{}})
	}
	transaction := p.Transactions[index]
	transaction.Participants = slices.Compact(slices.Sorted(slices.Values(append(transaction.Participants, record.Participants...))))
	transaction.States[partitionID] = record.State
}

// RecoverPartitions carries out plan, and returns once its partitions serve. It adds the
// transactions that only the end of a surviving log shows. After a failure, a new plan
// holds the partitions that remain.
func (a *Admin) RecoverPartitions(ctx context.Context, plan *RecoveryPlan) error {
	for _, recovery := range plan.Partitions {
		if recovery.SourceID != 0 && !recovery.isChild {
			if err := a.resumePartition(ctx, recovery); err != nil {
				return err
			}
		}
	}
	if err := a.abandonLostNodes(ctx, plan); err != nil {
		return err
	}
	for _, recovery := range plan.Partitions {
		id := recovery.Partition.Id
		route, err := a.LocatePartition(ctx, id)
		if err == nil && recovery.HasLoss() && id == api.MetadataPartitionID {
			err = a.repairMetadata(ctx, plan.survey)
		} else if err == nil && recovery.HasLoss() {
			err = a.readIncompleteTransactions(ctx, plan, id, route.LeaderId)
		}
		if err != nil {
			return err
		}
	}
	if slices.ContainsFunc(plan.Partitions, func(recovery *PartitionRecovery) bool { return recovery.isNew }) {
		return a.reservePartitionIDs(ctx, plan.survey.getLastPartitionID())
	}
	return nil
}

func (a *Admin) resumePartition(ctx context.Context, recovery *PartitionRecovery) error {
	resume := &api.ResumePartition{Partition: recovery.Partition, Last: recovery.source.GetLog().GetLast(), Children: recovery.children}
	// Nobody asks for the status of a metadata update, whose condition makes a repetition harmless.
	if recovery.Partition.Id != api.MetadataPartitionID && (recovery.HasLoss() || len(recovery.children) > 0) {
		resume.LostBefore = a.platform.GetWallTime()
	}
	_, err := a.router.CallNode(ctx, recovery.SourceID, &api.Request{Body: &api.Request_ResumePartition{ResumePartition: resume}}, resumeTimeout)
	return err
}

func (a *Admin) abandonLostNodes(ctx context.Context, plan *RecoveryPlan) error {
	if len(plan.lostNodeIDs) == 0 {
		return nil
	}
	var nodeIDs []uint64
	for _, recovery := range plan.Partitions {
		nodeIDs = slices.AppendSeq(nodeIDs, maps.Keys(plan.survey.replicas[recovery.Partition.Id]))
	}
	slices.Sort(nodeIDs)
	request := &api.Request{Body: &api.Request_AbandonVoters{AbandonVoters: &api.AbandonVoters{NodeIds: plan.lostNodeIDs}}}
	for _, nodeID := range slices.Compact(nodeIDs) {
		if _, err := a.router.CallNode(ctx, nodeID, request, nodeTimeout); err != nil {
			return err
		}
	}
	return nil
}

// repairMetadata restores from the nodes' directory what an old replica of the metadata
// partition lacks: later members, their removals, and the partition IDs in use.
func (a *Admin) repairMetadata(ctx context.Context, s *survey) error {
	nodeID := slices.Min(slices.Collect(maps.Keys(s.nodes)))
	query := &api.GetRoutes{PartitionId: api.MetadataPartitionID}
	response, err := a.router.CallNode(ctx, nodeID, &api.Request{Body: &api.Request_GetRoutes{GetRoutes: query}}, nodeTimeout)
	if err != nil {
		return err
	}
	err = a.UpdateMembership(ctx, func(membership *api.Membership) error {
		for _, node := range response.GetRoutes().GetNodes() {
			index, found := slices.BinarySearchFunc(membership.Members, node.Id, func(member *api.Member, id uint64) int { return cmp.Compare(member.Id, id) })
			if !found {
				membership.Members = slices.Insert(membership.Members, index, &api.Member{Id: node.Id, Address: node.Address})
			}
			if node.Removed {
				membership.Members[index].State = api.MemberState_MEMBER_STATE_REMOVED
			}
			membership.FormatVersion = max(membership.FormatVersion, node.FormatVersion)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return a.reservePartitionIDs(ctx, s.getLastPartitionID())
}
