package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// A client that holds a lost participant's vote commits once the others have voted, which may
// be after the report has read them. A node refuses such a vote once it has the resumed route.

// readLatePrepares adds the transactions that were prepared before that to the report.
func (a *Admin) readLatePrepares(ctx context.Context, plan *RecoveryPlan) error {
	if len(plan.pendingLossTimes) == 0 {
		return nil
	}
	if err := a.waitForLossTimes(ctx, plan); err != nil {
		return err
	}
	current, err := a.queryNodes(ctx, slices.Sorted(maps.Keys(plan.survey.nodes)), &api.GetNodeStatus{})
	if err != nil {
		return err
	}
	listed := maps.Clone(plan.transactions)
	for _, partition := range current.listPartitions() {
		// RecoverPartitions has read those that have lost rows.
		if own := plan.findResumption(partition.Id); own != nil && own.mayLoseRows() || partition.Id == api.MetadataPartitionID {
			continue
		}
		for _, nodeID := range current.listRecordHolders(partition.Id) {
			err := a.visitIncompletePages(ctx, plan, partition.Id, nodeID, func(page *api.IncompleteTransactions) {
				for _, record := range page.GetTransactions() {
					id := api.TransactionID(record.Id)
					precedesLoss := func(partitionID uint64) bool { return id.StartTime() < plan.pendingLossTimes[partitionID] }
					if listed[id] == nil && slices.ContainsFunc(record.Participants, precedesLoss) {
						plan.ensureTransaction(record).States[partition.Id] = record.State
					}
				}
			})
			if err != nil {
				return err
			}
		}
	}
	clear(plan.pendingLossTimes)
	return nil
}

// waitForLossTimes returns once the routes of all nodes have plan.pendingLossTimes.
func (a *Admin) waitForLossTimes(ctx context.Context, plan *RecoveryPlan) error {
	for _, nodeID := range slices.Sorted(maps.Keys(plan.survey.nodes)) {
		if err := a.waitForNodeLossTimes(ctx, nodeID, plan.pendingLossTimes); err != nil {
			return err
		}
	}
	return nil
}

func (a *Admin) waitForNodeLossTimes(ctx context.Context, nodeID uint64, lossTimes map[uint64]int64) error {
	deadline := a.platform.GetMonotonicTime() + resumeTimeout
	for pendingIDs := slices.Sorted(maps.Keys(lossTimes)); len(pendingIDs) > 0; {
		request := &api.Request{Body: &api.Request_GetRoutes{GetRoutes: &api.GetRoutes{PartitionId: pendingIDs[0]}}}
		response, err := a.router.CallNode(ctx, nodeID, request, nodeTimeout)
		if err != nil {
			return err
		}
		if routes := response.GetRoutes().GetRoutes(); len(routes) > 0 && routes[0].Partition.LostBefore >= lossTimes[pendingIDs[0]] {
			pendingIDs = pendingIDs[1:]
		} else if a.platform.GetMonotonicTime() >= deadline {
			return fmt.Errorf("node %d has not learned that partition %d has resumed", nodeID, pendingIDs[0])
		} else if err := a.platform.Sleep(ctx, planRetryInterval); err != nil {
			return err
		}
	}
	return nil
}
