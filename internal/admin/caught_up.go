package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/topology"
	"github.com/handoffdb/handoffdb/internal/router"
)

// catchUpPollInterval separates two surveys of all replicas.
const catchUpPollInterval = 250 * time.Millisecond

// CheckCaughtUp returns nil if the cluster tolerates every failure that its policy allows for,
// and otherwise one reason why it does not.
func (o *Overview) CheckCaughtUp() error {
	for _, node := range o.Nodes {
		if node.Status == nil {
			return fmt.Errorf("node %d is %s: %s", node.ID, node.State, node.Detail)
		} else if node.RecoveringCount > 0 {
			return fmt.Errorf("node %d has replicas that are catching up: %d", node.ID, node.RecoveringCount)
		} else if fault := cmp.Or(node.Status.DescribeFault(), node.cutLinks); fault != "" {
			return fmt.Errorf("node %d: %s", node.ID, fault)
		}
	}
	for _, route := range append(o.ListRoutes(), o.Metadata.Route) {
		if name := api.FormatPartitionName(route.Partition.Id); route.LeaderId == 0 {
			return fmt.Errorf("%s has no leader", name)
		} else if len(route.Partition.Learners) > 0 || route.Partition.Leaving != 0 || route.Partition.Resize != nil {
			return fmt.Errorf("%s is changing its voters %v", name, route.Partition.Voters)
		}
	}
	if index := slices.IndexFunc(o.Violations, func(v ViolationSummary) bool { return v.Kind != topology.ViolationLeaderRegion }); index >= 0 {
		return errors.New(o.Violations[index].Message + o.describeDrains())
	}
	return nil
}

// describeDrains names the drained nodes, to which the controller gives no majority of a partition, or returns "".
func (o *Overview) describeDrains() string {
	var drainedIDs []uint64
	for _, node := range o.Nodes {
		if node.Status.GetDraining() {
			drainedIDs = append(drainedIDs, node.ID)
		}
	}
	if len(drainedIDs) == 0 {
		return ""
	}
	return fmt.Sprintf("; that may wait for the undrain of nodes %v", drainedIDs)
}

// WaitUntilCaughtUp returns once Overview.CheckCaughtUp succeeds, and passes each of its errors to report.
// It fails only if ctx ends or a node denies the request.
func (a *Admin) WaitUntilCaughtUp(ctx context.Context, report func(reason error)) error {
	for reason := error(nil); ; {
		overview, err := a.GetOverview(ctx, &api.GetNodeStatus{})
		if err == nil {
			if reason = overview.CheckCaughtUp(); reason == nil {
				return nil
			}
			report(reason)
		} else if router.GetErrorCode(err) == api.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
			return err
		}
		if sleepErr := a.platform.Sleep(ctx, catchUpPollInterval); sleepErr != nil {
			return fmt.Errorf("the cluster has not caught up: %w: %w", cmp.Or(reason, err), sleepErr)
		}
	}
}
