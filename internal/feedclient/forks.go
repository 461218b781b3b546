package feedclient

import (
	"context"
	"math"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/router"
)

// Forks describes the current partitions of a key range.
type Forks struct {
	// IDs are those of their latest forks, and UncheckedIDs a subset. Both are ascending and distinct, so a split changes neither.
	IDs, UncheckedIDs []uint64
	// UncheckedAfter is the lowest start of an unchecked fork, or math.MaxInt64.
	UncheckedAfter int64
	MinClock       int64
}

// GetForks returns the forks of feedID in [start, end). It reflects every rollback that has preceded the call.
func GetForks(ctx context.Context, routes *router.Router, feedID uint64, start, end []byte) (Forks, error) {
	return callForkCheck(ctx, routes, start, end, &api.CheckForks{FeedId: feedID})
}

// MarkForksChecked marks the forks with ids in [start, end). A later fork stays unchecked, with the earlier one's start.
func MarkForksChecked(ctx context.Context, routes *router.Router, feedID uint64, start, end []byte, ids []uint64) error {
	for chunk := range slices.Chunk(ids, api.MaxCheckedForks) {
		if _, err := callForkCheck(ctx, routes, start, end, &api.CheckForks{FeedId: feedID, CheckedIds: chunk}); err != nil {
			return err
		}
	}
	return nil
}

func callForkCheck(ctx context.Context, routes *router.Router, start, end []byte, check *api.CheckForks) (Forks, error) {
	forks := Forks{UncheckedAfter: math.MaxInt64, MinClock: math.MaxInt64}
	err := routes.VisitRange(ctx, start, end, &api.Request{Body: &api.Request_CheckForks{CheckForks: check}}, 0, func(call *router.Call) error {
		fork := call.Response.GetFork()
		if forks.MinClock = min(forks.MinClock, call.Response.GetTimestamp()); fork != nil {
			forks.IDs = append(forks.IDs, fork.Id)
		}
		if fork.IsUnchecked() {
			forks.UncheckedIDs, forks.UncheckedAfter = append(forks.UncheckedIDs, fork.Id), min(forks.UncheckedAfter, fork.UncheckedAfter)
		}
		return call.Err
	})
	slices.Sort(forks.IDs)
	slices.Sort(forks.UncheckedIDs)
	forks.IDs, forks.UncheckedIDs = slices.Compact(forks.IDs), slices.Compact(forks.UncheckedIDs)
	return forks, err
}
