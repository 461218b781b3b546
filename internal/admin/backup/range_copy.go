package backup

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/admin/backup/archive"
	"github.com/handoffdb/handoffdb/internal/admin/backup/tasks"
)

// CopyRange restores the selected rows into a live cluster, with transactions. Their new range may hold only
// rows of an earlier call, so it overwrites nothing. Once it has succeeded, neither this call nor an earlier one
// into an overlapping range writes any more.
func CopyRange(ctx context.Context, connections Connections, selection *api.RangeCopy, options Options) (Summary, error) {
	if err := api.ValidateRange(selection.Start, selection.End); err != nil {
		return Summary{}, err
	}
	opened, err := openSource(ctx, connections, options)
	if err != nil {
		return Summary{}, err
	}
	selection = proto.CloneOf(selection)
	selection.RunId = connections.Cluster.GetPlatform().GetRandom() | 1
	endedRuns, err := connections.startRun(ctx, newRun(selection))
	if err != nil {
		return Summary{}, err
	}
	summary, err := executeRun(ctx, connections, opened, endedRuns, &api.RestoreStep{RangeCopy: selection, Parallelism: uint32(options.Parallelism)})
	if err != nil {
		// After a failure, the next run ends this one.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), noteTimeout)
		defer cancel()
		_ = connections.endRun(ctx, selection.RunId)
	}
	return summary, err
}

func executeRun(ctx context.Context, connections Connections, opened source, endedRuns []*api.RangeCopyRun, step *api.RestoreStep) (Summary, error) {
	err := stopEarlierCopies(ctx, connections, endedRuns)
	if err == nil {
		// The check also reads, and so verifies, the backup.
		step.Action = api.RestoreAction_RESTORE_ACTION_CHECK
		_, err = opened.executeStep(ctx, "checking", step)
	}
	if err != nil {
		return Summary{}, fmt.Errorf("nothing was restored: %w", err)
	}
	step.Action = api.RestoreAction_RESTORE_ACTION_WRITE
	summary, err := opened.executeStep(ctx, "restoring", step)
	if err == nil {
		err = connections.endRun(ctx, step.RangeCopy.RunId)
	}
	if err == nil {
		err = connections.removeRun(ctx, newRun(step.RangeCopy))
	}
	if err != nil && summary.LastTimestamp != 0 {
		return Summary{}, fmt.Errorf("restore is incomplete; run it again with --as-of %s: %w", archive.FormatTimestamp(summary.CreationTime.UnixNano()), err)
	} else if err != nil {
		return Summary{}, fmt.Errorf("restore is incomplete; run it again: %w", err)
	}
	return summary, nil
}

// stopEarlierCopies cancels their tasks first, since a batch that waits for a row's lock holds that of the fence.
func stopEarlierCopies(ctx context.Context, connections Connections, endedRuns []*api.RangeCopyRun) error {
	nodeIDs, err := tasks.ListNodeIDs(ctx, connections.Cluster.GetRouter())
	if err == nil {
		err = tasks.NewDispatcher(connections.Cluster, admin.NodeTimeout).CancelRangeCopies(ctx, nodeIDs, endedRuns)
	}
	for index := 0; index < len(endedRuns) && err == nil; index++ {
		err = connections.removeRun(ctx, endedRuns[index])
	}
	return err
}
