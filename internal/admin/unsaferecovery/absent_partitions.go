package unsaferecovery

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/router"
)

// resolveAbsentPartitions returns once no prepared transaction awaits a partition whose
// descriptor was lost. It does not depend on a plan, so it also completes an interrupted run.
// absentIDs are known to be absent, although the router may have their descriptors.
func (r *Runner) resolveAbsentPartitions(ctx context.Context, absentIDs []uint64) error {
	for deadline := r.platform.GetMonotonicTime() + resumeTimeout; ; {
		var unknownIDs []uint64
		request := &api.Request{Body: &api.Request_ResolveAbsent{ResolveAbsent: &api.ResolveAbsent{PartitionIds: absentIDs}}}
		err := r.admin.VisitLeaders(ctx, request, func(call *router.Call) error {
			unknownIDs = append(unknownIDs, call.Response.GetUnknownPartitionIds()...)
			return call.Err
		})
		if err != nil || len(unknownIDs) == 0 {
			return err
		}
		slices.Sort(unknownIDs)
		if unknownIDs = slices.Compact(unknownIDs); r.platform.GetMonotonicTime() >= deadline {
			return fmt.Errorf("prepared transactions still await the unknown partitions %v: repeat the command once all partitions serve", unknownIDs)
		}
		unknownIDs = slices.DeleteFunc(unknownIDs, func(id uint64) bool { return slices.Contains(absentIDs, id) })
		errs := platform.RunTasks(ctx, resumeTimeout, unknownIDs, func(ctx context.Context, index int) error {
			_, err := r.router.CallUnlessAbsent(ctx, router.NewLocateRequest(unknownIDs[index]), deadline)
			return err
		})
		for index, err := range errs {
			if errors.Is(err, router.ErrAbsentPartition) {
				absentIDs = append(absentIDs, unknownIDs[index])
			}
		}
		if err := r.platform.Sleep(ctx, planRetryInterval); err != nil {
			return err
		}
	}
}
