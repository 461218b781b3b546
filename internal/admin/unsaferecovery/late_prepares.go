package unsaferecovery

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
)

// A client that holds a lost participant's vote commits once the others have voted, which may
// be after the report has read them. A node refuses such a vote once it has the resumed route.

// readLatePrepares adds the transactions that were prepared before that to the report.
func (r *Runner) readLatePrepares(ctx context.Context, plan *Plan) error {
	if len(plan.pendingLossTimes) == 0 {
		return nil
	}
	if err := r.waitForLossTimes(ctx, plan.survey, plan.pendingLossTimes); err != nil {
		return err
	}
	listed, isRead := maps.Clone(plan.transactions), map[uint64]bool{api.MetadataPartitionID: true}
	// RecoverPartitions has read those that have lost rows.
	for _, recovery := range plan.Partitions {
		isRead[recovery.Partition.Id] = isRead[recovery.Partition.Id] || recovery.mayLoseRows()
	}
	// These do not serve, and may have no data.
	for _, partitionID := range plan.undecidedIDs {
		isRead[partitionID] = true
	}
	commits := &lateCommits{records: map[participantVote][]lateRecord{}}
	for deadline := r.platform.GetMonotonicTime() + resumeTimeout; ; {
		current, err := r.admin.SurveyCluster(ctx)
		if err != nil {
			return err
		}
		commits.partitions = current.Partitions
		var lastErr error
		for _, partition := range current.ListPartitions() {
			if isRead[partition.Id] {
				continue
			}
			// The replica may have moved since the survey.
			if err := r.readLateRecords(ctx, plan, listed, commits, partition.Id, listRecordHolders(current, partition.Id)); err != nil {
				lastErr = err
			} else {
				isRead[partition.Id], deadline = true, r.platform.GetMonotonicTime()+resumeTimeout
			}
		}
		if lastErr == nil {
			break
		}
		if r.platform.GetMonotonicTime() >= deadline || r.platform.Sleep(ctx, planRetryInterval) != nil {
			return lastErr
		}
	}
	// The partitions serve, so a query before the last read would let the number of commits grow.
	if err := r.reportLostVotes(ctx, plan, commits); err != nil {
		return err
	}
	clear(plan.pendingLossTimes)
	return nil
}

// readLateRecords reads the replicas of partitionID on nodeIDs. Of the transactions that listed lacks, it
// adds those that started before a loss to the report, and the other records to commits.
func (r *Runner) readLateRecords(ctx context.Context, plan *Plan, listed map[api.TransactionID]*IncompleteTransaction, commits *lateCommits, partitionID uint64, nodeIDs []uint64) error {
	if len(nodeIDs) == 0 {
		return fmt.Errorf("list the transactions of partition %d: no replica answers", partitionID)
	}
	for _, nodeID := range nodeIDs {
		err := r.visitIncompletePages(ctx, plan, partitionID, nodeID, func(page *api.IncompleteTransactions) {
			for _, record := range page.GetTransactions() {
				id := api.TransactionID(record.Id)
				precedesLoss := func(participantID uint64) bool { return id.StartTime() < plan.pendingLossTimes[participantID] }
				switch {
				case listed[id] != nil:
				case slices.ContainsFunc(record.Participants, precedesLoss):
					plan.ensureTransaction(record).States[partitionID] = record.State
				case record.State != api.DiscardedState:
					commits.addRecord(partitionID, record, plan.pendingLossTimes)
				}
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// collectLossTimes returns pendingLossTimes and the loss times of earlier runs, which may have
// ended before all nodes had them. It omits those of the descriptors that the plan supersedes.
func (p *Plan) collectLossTimes() map[uint64]int64 {
	lossTimes, replacedIDs := maps.Clone(p.pendingLossTimes), p.listReplacedIDs()
	for id, partition := range p.survey.Partitions {
		if partition.LostBefore == 0 || slices.Contains(replacedIDs, id) {
			continue
		}
		if recovery := p.findUnsafeRecovery(id); recovery == nil || !recovery.expiresTransactions() {
			lossTimes[id] = max(lossTimes[id], partition.LostBefore)
		}
	}
	return lossTimes
}

// waitForLossTimes returns once the routes of all nodes of s have lossTimes, by partition ID.
func (r *Runner) waitForLossTimes(ctx context.Context, s *admin.Survey, lossTimes map[uint64]int64) error {
	for _, nodeID := range slices.Sorted(maps.Keys(s.Nodes)) {
		if err := r.waitForNodeLossTimes(ctx, nodeID, lossTimes); err != nil {
			return err
		}
	}
	return nil
}

func (r *Runner) waitForNodeLossTimes(ctx context.Context, nodeID uint64, lossTimes map[uint64]int64) error {
	deadline := r.platform.GetMonotonicTime() + resumeTimeout
	for pendingIDs := slices.Sorted(maps.Keys(lossTimes)); len(pendingIDs) > 0; {
		request := &api.Request{Body: &api.Request_GetRoutes{GetRoutes: &api.GetRoutes{PartitionId: pendingIDs[0]}}}
		response, err := r.router.CallNode(ctx, nodeID, request, admin.NodeTimeout)
		if err != nil {
			return err
		}
		if routes := response.GetRoutes().GetRoutes(); len(routes) > 0 && routes[0].Partition.LostBefore >= lossTimes[pendingIDs[0]] {
			pendingIDs = pendingIDs[1:]
		} else if r.platform.GetMonotonicTime() >= deadline {
			return fmt.Errorf("node %d has not learned that partition %d has resumed", nodeID, pendingIDs[0])
		} else if err := r.platform.Sleep(ctx, planRetryInterval); err != nil {
			return err
		}
	}
	return nil
}
