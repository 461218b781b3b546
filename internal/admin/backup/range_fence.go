package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
)

// A range copy inserts every absent row, so a late batch would undo an application's delete. Each batch therefore
// takes a shared lock on the fence key of its run, and then requires that run in the metadata partition. A run ends
// in the opposite order: it is marked there, the key is locked exclusively, and only then is the run removed.
//
// Invariant: no batch of a run that the metadata partition lacks can commit.

const (
	// rangeCopiesKey is the row of the metadata partition with the api.RangeCopyRuns.
	rangeCopiesKey = "range-copies"
	// maxRangeCopyCount bounds that row, in which a failed command leaves its run. The oldest run ends first.
	maxRangeCopyCount = 64
	// fenceKeySuffix makes it unlikely that an application writes the fence key, which would wait for the batches.
	fenceKeySuffix = "\x00range-copy"
)

var errRunEnded = errors.New("this restore has ended, or another one into an overlapping range has taken over")

func newRun(selection *api.RangeCopy) *api.RangeCopyRun {
	target := mapRange(rowRange{}, selection)
	return &api.RangeCopyRun{Id: selection.RunId, Start: target.start, End: target.end}
}

// getFenceKey returns a key that is only locked. It lies in the range of run, so that it delays no transaction outside.
func getFenceKey(run *api.RangeCopyRun) []byte {
	key := slices.Concat(run.Start, []byte(fenceKeySuffix))
	if bounds := (&api.Descriptor{Start: run.Start, End: run.End}); !bounds.ContainsKey(key) {
		key = key[:max(len(run.Start), 1)]
	}
	return key[:min(len(key), api.MaxKeyBytes)]
}

// startRun lets the batches of run commit. It ends the runs that overlap it or exceed maxRangeCopyCount, and returns them.
func (c Connections) startRun(ctx context.Context, run *api.RangeCopyRun) (endedRuns []*api.RangeCopyRun, err error) {
	bounds := &api.Descriptor{Start: run.Start, End: run.End}
	err = c.updateRuns(ctx, func(runs []*api.RangeCopyRun) []*api.RangeCopyRun {
		endedRuns, runs = nil, slices.DeleteFunc(runs, matchRunID(run.Id))
		for index, other := range runs {
			if bounds.Overlaps(other.Start, other.End) || index <= len(runs)-maxRangeCopyCount {
				other.IsEnded, endedRuns = true, append(endedRuns, other)
			}
		}
		return append(runs, run)
	})
	return endedRuns, err
}

func (c Connections) endRun(ctx context.Context, runID uint64) error {
	return c.updateRuns(ctx, func(runs []*api.RangeCopyRun) []*api.RangeCopyRun {
		if index := slices.IndexFunc(runs, matchRunID(runID)); index >= 0 {
			runs[index].IsEnded = true
		}
		return runs
	})
}

// removeRun takes an ended run, and waits until the batches that have passed its fence have committed or aborted.
func (c Connections) removeRun(ctx context.Context, run *api.RangeCopyRun) error {
	err := c.Database.Run(ctx, func(txn *client.Txn) error {
		_, _, err := txn.GetForUpdate(ctx, getFenceKey(run))
		return err
	})
	if err != nil {
		return err
	}
	return c.updateRuns(ctx, func(runs []*api.RangeCopyRun) []*api.RangeCopyRun { return slices.DeleteFunc(runs, matchRunID(run.Id)) })
}

func matchRunID(runID uint64) func(*api.RangeCopyRun) bool {
	return func(run *api.RangeCopyRun) bool { return run.Id == runID }
}

func (c Connections) updateRuns(ctx context.Context, change func([]*api.RangeCopyRun) []*api.RangeCopyRun) error {
	stored := &api.RangeCopyRuns{}
	return c.Cluster.WithMetadataTimeout(0).UpdateMessage(ctx, rangeCopiesKey, stored, func() error {
		stored.Runs = change(stored.Runs)
		return nil
	})
}

// newRangeFence returns the bulk.Loader.Fence of selection, or nil for a command that has started no run.
func newRangeFence(cluster *admin.Admin, selection *api.RangeCopy) func(context.Context, *client.Txn) error {
	if selection.RunId == 0 {
		return nil
	}
	fenceKey := getFenceKey(newRun(selection))
	return func(ctx context.Context, txn *client.Txn) error {
		stored := &api.RangeCopyRuns{}
		_, _, err := txn.Get(ctx, fenceKey)
		if err == nil {
			err = cluster.WithMetadataTimeout(0).ReadMessage(ctx, rangeCopiesKey, stored)
		}
		if index := slices.IndexFunc(stored.Runs, matchRunID(selection.RunId)); err == nil && (index < 0 || stored.Runs[index].IsEnded) {
			return errRunEnded
		}
		return err
	}
}
