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
// takes a shared lock on rangeFenceKey, and then requires its run in the metadata partition. A run ends in the
// opposite order: it is removed there, and then the key is locked exclusively.
//
// Invariant: once waitForBatches has returned, no batch of a run that was removed before the call can commit.

const (
	// rangeCopiesKey is the row of the metadata partition with the api.RangeCopyRuns.
	rangeCopiesKey = "range-copies"
	// maxRangeCopyCount bounds that row, in which a killed command leaves its run. The oldest run ends first.
	maxRangeCopyCount = 64
)

// rangeFenceKey is only locked, and never written.
var rangeFenceKey = []byte("\xff\xffhandoffdb/range-copy")

var errRunEnded = errors.New("this restore has ended, or another one into an overlapping range has taken over")

// startRun lets the batches of run commit, and ends the runs that overlap it.
func (c Connections) startRun(ctx context.Context, run *api.RangeCopyRun) error {
	bounds := &api.Descriptor{Start: run.Start, End: run.End}
	return c.updateRuns(ctx, func(runs []*api.RangeCopyRun) []*api.RangeCopyRun {
		runs = slices.DeleteFunc(runs, func(other *api.RangeCopyRun) bool { return bounds.Overlaps(other.Start, other.End) })
		return append(runs[max(len(runs)+1-maxRangeCopyCount, 0):], run)
	})
}

func (c Connections) endRun(ctx context.Context, runID uint64) error {
	return c.updateRuns(ctx, func(runs []*api.RangeCopyRun) []*api.RangeCopyRun {
		return slices.DeleteFunc(runs, func(run *api.RangeCopyRun) bool { return run.Id == runID })
	})
}

func (c Connections) updateRuns(ctx context.Context, change func([]*api.RangeCopyRun) []*api.RangeCopyRun) error {
	stored := &api.RangeCopyRuns{}
	return c.Cluster.WithMetadataTimeout(0).UpdateMessage(ctx, rangeCopiesKey, stored, func() error {
		stored.Runs = change(stored.Runs)
		return nil
	})
}

// waitForBatches returns once the batches that have passed their fence have committed or aborted.
func (c Connections) waitForBatches(ctx context.Context) error {
	return c.Database.Run(ctx, func(txn *client.Txn) error {
		_, _, err := txn.GetForUpdate(ctx, rangeFenceKey)
		return err
	})
}

// newRangeFence returns the bulk.Loader.Fence of runID, or nil for a command that has started no run.
func newRangeFence(cluster *admin.Admin, runID uint64) func(context.Context, *client.Txn) error {
	if runID == 0 {
		return nil
	}
	return func(ctx context.Context, txn *client.Txn) error {
		stored := &api.RangeCopyRuns{}
		_, _, err := txn.Get(ctx, rangeFenceKey)
		if err == nil {
			err = cluster.WithMetadataTimeout(0).ReadMessage(ctx, rangeCopiesKey, stored)
		}
		if err == nil && !slices.ContainsFunc(stored.Runs, func(run *api.RangeCopyRun) bool { return run.Id == runID }) {
			return errRunEnded
		}
		return err
	}
}
