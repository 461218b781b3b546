package feedclient

import (
	"container/heap"
	"context"
	"errors"
	"fmt"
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
	sources []*source
	queries []*api.ChangeQuery
	// routes are those that were cached when the queries were added.
	routes    []*api.Route
	byteCount int
}

// groupKey is equal for partitions that one event loop probably leads.
type groupKey struct {
	leaderID, loopIndex uint64
	// voters is set if the leader is in doubt. The leader of one such partition leads a share of the others.
	voters string
}

// groupList fills one group per key at a time.
type groupList struct {
	groups     []*group
	openGroups map[groupKey]*group
}

func (l *groupList) addQuery(key groupKey, s *source, route *api.Route, query *api.ChangeQuery) {
	g := l.openGroups[key]
	if g == nil || len(g.queries) == api.MaxChangeQueries || g.byteCount+int(query.MaxBytes) > api.MaxChangeBytes {
		g = &group{}
		l.groups, l.openGroups[key] = append(l.groups, g), g
	}
	g.sources, g.queries, g.routes = append(g.sources, s), append(g.queries, query), append(g.routes, route)
	g.byteCount += int(query.MaxBytes)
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
	phases := r.schedule.takeDuePhases(r.Platform.GetMonotonicTime(), r.PollInterval, len(r.sources), len(r.loopCountsByNodeID))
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
func (r *Reader) planGroups(phases phaseRange) []*group {
	slices.SortFunc(r.sources, compareSources)
	freeBytes, truncatedCount, totalByteRate := r.BufferBytes, 0, 0.0
	for _, s := range r.sources {
		if freeBytes -= s.countBufferedBytes(); s.isTruncated {
			truncatedCount++
			totalByteRate += s.byteRate
		}
	}
	list := groupList{openGroups: map[groupKey]*group{}}
	for index, s := range r.sources {
		// Each of the two kinds of source has half of the buffer, and a source holds up to two pages.
		pageBytes := min(r.BufferBytes/(4*len(r.sources)), maxPollPageBytes)
		if s.isTruncated {
			// The merge advances by the shortest time that a page covers, so half of the share follows the rate.
			share := 1 / float64(truncatedCount)
			if totalByteRate > 0 {
				share = (share + s.byteRate/totalByteRate) / 2
			}
			pageBytes = min(int(share*float64(r.BufferBytes/4)), maxPageBytes)
		}
		if s.refusal != nil || !s.isTruncated && !phases.containsPartition(s.partitionID) || s.countBufferedBytes() > pageBytes {
			continue
		}
		pageBytes = max(min(pageBytes, freeBytes), 0)
		freeBytes -= pageBytes
		route := r.Router.GetRoute(s.partitionID)
		key := groupKey{leaderID: route.LeaderId, loopIndex: s.partitionID % max(r.loopCountsByNodeID[route.LeaderId], 1)}
		if route.LeaderId == 0 {
			key.voters = fmt.Sprint(route.Partition.GetVoters())
		}
		list.addQuery(key, s, route, &api.ChangeQuery{
			PartitionId: s.partitionID, Start: s.start, End: s.end, Position: s.next.encode(), MaxBytes: uint32(pageBytes), RequiresProgress: index == 0,
		})
	}
	return list.groups
}

// startGroup addresses the first partition, whose leader the router finds.
func (r *Reader) startGroup(batch *router.Batch, g *group) {
	read := &api.ReadChanges{FeedId: r.Feed.Id, Queries: g.queries, MaxClock: r.maxClock, AcceptsIntents: true}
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
	r.loopCountsByNodeID[call.GetNodeID()] = uint64(result.LoopCount)
	// The addressed partition is never among these, so each repeated group is smaller.
	misrouted := groupList{openGroups: map[groupKey]*group{}}
	for index, page := range result.Pages {
		s := g.sources[index]
		if page.Status == api.ChangePageStatus_CHANGE_PAGE_STATUS_NOT_LEADER {
			route := r.Router.GetRoute(s.partitionID)
			key := groupKey{route.LeaderId, s.partitionID % max(uint64(result.LoopCount), 1), fmt.Sprint(route.Partition.GetVoters())}
			misrouted.addQuery(key, s, route, g.queries[index])
			continue
		}
		r.Router.ConfirmLeader(g.routes[index], call.GetNodeID())
		if r.HandleFork != nil {
			if err := r.HandleFork(s.partitionID, page.Fork); err != nil {
				return err
			}
		}
		if err := s.addPage(page); err != nil {
			return err
		}
	}
	for _, repeated := range misrouted.groups {
		r.startGroup(batch, repeated)
	}
	return nil
}
