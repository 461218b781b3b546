package feedclient

import (
	"container/heap"
	"context"
	"errors"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/changes"
	"github.com/handoffdb/handoffdb/internal/router"
)

const (
	maxPageBytes = api.MaxChangeBytes / 2
	// maxPollPageBytes applies to a source that had caught up, so that one request can query many.
	maxPollPageBytes = api.MaxChangeBytes / api.MaxChangeQueries
)

// group is one request, and the sources of its queries.
type group struct {
	sources   []*source
	queries   []*api.ChangeQuery
	byteCount int
}

// fetchPages works toward a higher position of the first source, which is empty.
func (r *Reader) fetchPages(ctx context.Context) error {
	defer heap.Init(&r.sources)
	if r.sources[0].refusal != nil {
		return r.handleRefusals(ctx)
	}
	if !r.sources[0].isTruncated {
		if err := r.Router.Sleep(ctx, max(r.schedule.nextTime-r.Platform.GetMonotonicTime(), 0)); err != nil {
			return err
		}
	}
	phases := r.schedule.takeDuePhases(r.Platform.GetMonotonicTime(), r.PollInterval, len(r.sources))
	r.polledPhaseCount += phases.count
	batch := r.Router.NewBatch()
	defer batch.Close()
	for _, g := range r.planGroups(phases) {
		r.startGroup(batch, g)
	}
	for !batch.IsEmpty() {
		call, err := batch.Wait(ctx)
		if err != nil {
			return err
		}
		if err := r.handleCall(ctx, batch, call); err != nil {
			return err
		}
	}
	return nil
}

// planGroups divides the free buffer among the sources, lowest position first, and groups them by event loop.
func (r *Reader) planGroups(phases phaseRange) (groups []*group) {
	slices.SortFunc(r.sources, compareSources)
	freeBytes, truncatedCount := r.BufferBytes, 0
	for _, s := range r.sources {
		if freeBytes -= s.countBufferedBytes(); s.isTruncated {
			truncatedCount++
		}
	}
	openGroups := map[[2]uint64]*group{}
	for index, s := range r.sources {
		// Each of the two kinds of source has half of the buffer, and a source holds up to two pages.
		pageBytes := min(r.BufferBytes/(4*len(r.sources)), maxPollPageBytes)
		if s.isTruncated {
			pageBytes = min(r.BufferBytes/(4*truncatedCount), maxPageBytes)
		}
		if s.refusal != nil || !s.isTruncated && !phases.containsPartition(s.partitionID) || s.countBufferedBytes() > pageBytes {
			continue
		}
		pageBytes = max(min(pageBytes, freeBytes), 0)
		freeBytes -= pageBytes
		loop := r.identifyLoop(s.partitionID)
		g := openGroups[loop]
		if g == nil || len(g.queries) == api.MaxChangeQueries || g.byteCount+pageBytes > api.MaxChangeBytes {
			g = &group{}
			groups, openGroups[loop] = append(groups, g), g
		}
		g.sources, g.byteCount = append(g.sources, s), g.byteCount+pageBytes
		g.queries = append(g.queries, &api.ChangeQuery{
			PartitionId: s.partitionID, Start: s.start, End: s.end, Position: s.next.Encode(), MaxBytes: uint32(pageBytes), RequiresProgress: index == 0,
		})
	}
	return groups
}

// identifyLoop returns the node and the event loop that probably lead a partition.
func (r *Reader) identifyLoop(partitionID uint64) [2]uint64 {
	leaderID := r.Router.GetRoute(partitionID).GetLeaderId()
	return [2]uint64{leaderID, partitionID % max(r.loopCountsByNodeID[leaderID], 1)}
}

// startGroup addresses the first partition, whose leader the router finds.
func (r *Reader) startGroup(batch *router.Batch, g *group) {
	read := &api.ReadChanges{FeedId: r.Feed.Id, Queries: g.queries, MaxClock: r.maxClock}
	batch.Start(&router.Call{Owner: g, Request: &api.Request{PartitionId: g.queries[0].PartitionId, Body: &api.Request_ReadChanges{ReadChanges: read}}})
}

func (r *Reader) handleCall(ctx context.Context, batch *router.Batch, call *router.Call) error {
	g, result := call.Owner.(*group), call.Response.GetChangePages()
	switch {
	case errors.Is(call.Err, router.ErrUnknownPartition), errors.Is(call.Err, router.ErrDiscardedSplit):
		return r.locatePartition(ctx, call.Request.PartitionId)
	case call.Err != nil:
		return call.Err
	case len(result.GetPages()) != len(g.queries):
		return changes.ErrMalformed
	}
	r.maxClock = max(r.maxClock, result.MaxClock)
	r.loopCountsByNodeID[r.Router.GetRoute(call.Request.PartitionId).GetLeaderId()] = uint64(result.LoopCount)
	for index, page := range result.Pages {
		if page.Status == api.ChangePageStatus_CHANGE_PAGE_STATUS_NOT_LEADER {
			r.startGroup(batch, &group{sources: g.sources[index : index+1], queries: g.queries[index : index+1]})
		} else if err := g.sources[index].addPage(page); err != nil {
			return err
		}
	}
	return nil
}
