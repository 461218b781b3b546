package feedclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/router"
)

func (r *Reader) lookUpSources(ctx context.Context, start, end []byte, position queryPosition) (sources []*source, err error) {
	spans, err := r.Router.LookupRange(ctx, start, end, 0)
	for _, span := range spans {
		s := &source{partitionID: span.Id, next: position, isTruncated: true}
		s.start, s.end = span.ClampRange(start, end)
		sources = append(sources, s)
	}
	return sources, err
}

// isMoved reports whether s is empty, and its next changes are in another partition.
func (s *source) isMoved() bool {
	status := s.refusal.GetStatus()
	return s.isEmpty() && (status == api.ChangePageStatus_CHANGE_PAGE_STATUS_IN_PARENT || status == api.ChangePageStatus_CHANGE_PAGE_STATUS_RANGE_CHANGED && !s.isRedirected)
}

// handleRefusals follows all moved sources, unless the refusal of the first source is an error.
func (r *Reader) handleRefusals(ctx context.Context) error {
	if first := r.sources[0]; !first.isMoved() {
		if err := r.confirmRefusal(ctx, first); err != nil {
			return err
		}
	}
	var sources []*source
	for _, s := range slices.SortedFunc(slices.Values(r.sources), func(a, b *source) int { return bytes.Compare(a.start, b.start) }) {
		switch {
		case !s.isMoved():
			sources = append(sources, s)
		case s.refusal.Status == api.ChangePageStatus_CHANGE_PAGE_STATUS_IN_PARENT:
			sources = appendParentSource(sources, s)
		default:
			if err := r.locatePartition(ctx, s.partitionID); err != nil {
				return err
			}
			parts, err := r.lookUpSources(ctx, s.start, s.end, s.next)
			if err != nil {
				return err
			}
			sources = append(sources, parts...)
		}
	}
	r.sources = sources
	return nil
}

// confirmRefusal returns the error for the refusal of s, if its partition owns the keys or their owner has
// referred to it. Otherwise the route was stale, and s becomes moved.
func (r *Reader) confirmRefusal(ctx context.Context, s *source) error {
	if !s.isRedirected {
		if err := r.locatePartition(ctx, s.partitionID); err != nil {
			return err
		}
		if !r.Router.GetRoute(s.partitionID).Partition.ContainsRange(&api.Descriptor{Start: s.start, End: s.end}) {
			s.refusal = &api.ChangePage{Status: api.ChangePageStatus_CHANGE_PAGE_STATUS_RANGE_CHANGED}
			return nil
		}
	}
	return r.convertRefusal(ctx, s)
}

// appendParentSource joins child to the preceding source if possible, so that the parent's log is read once.
func appendParentSource(sources []*source, child *source) []*source {
	parent := &source{partitionID: child.refusal.ParentId, start: child.start, end: child.end, next: child.next, isTruncated: true, isRedirected: true}
	if last := len(sources) - 1; last >= 0 && sources[last].partitionID == parent.partitionID && sources[last].next == parent.next && sources[last].isEmpty() {
		parent.start, sources = sources[last].start, sources[:last]
	}
	return append(sources, parent)
}

// locatePartition brings the cached route of a partition up to date.
func (r *Reader) locatePartition(ctx context.Context, partitionID uint64) error {
	_, err := r.Router.CallUnlessAbsent(ctx, router.NewLocateRequest(partitionID), 0)
	if errors.Is(err, router.ErrAbsentPartition) || errors.Is(err, router.ErrDiscardedSplit) {
		return fmt.Errorf("%w: an unsafe recovery has replaced partition %d", ErrInterrupted, partitionID)
	}
	return err
}

func formatTimestamp(timestamp int64) string {
	return time.Unix(0, timestamp).UTC().Format(time.RFC3339Nano)
}

func (r *Reader) convertRefusal(ctx context.Context, s *source) error {
	switch s.refusal.Status {
	case api.ChangePageStatus_CHANGE_PAGE_STATUS_EXPIRED:
		return fmt.Errorf("%w: the reader is at %s, but partition %d has deleted those before %s, for the feed's retention, its size limit or a full disk",
			ErrExpired, formatTimestamp(s.next.Timestamp), s.partitionID, formatTimestamp(s.refusal.NextPosition.GetTimestamp()))
	case api.ChangePageStatus_CHANGE_PAGE_STATUS_RECOVERED:
		return fmt.Errorf("%w: partition %d has had an unsafe recovery, which may have undone delivered changes", ErrInterrupted, s.partitionID)
	case api.ChangePageStatus_CHANGE_PAGE_STATUS_RESTORED:
		return fmt.Errorf("%w: a backup was restored to partition %d", ErrInterrupted, s.partitionID)
	}
	switch feed, err := GetFeed(ctx, r.Router, r.Feed.Name); {
	case err != nil:
		return err
	case feed.Id != r.Feed.Id || feed.State != api.FeedState_FEED_STATE_ACTIVE:
		return fmt.Errorf("%w: %q was deleted", ErrNotFound, r.Feed.Name)
	}
	return fmt.Errorf("%w: partition %d has lost its change log in an unsafe recovery", ErrInterrupted, s.partitionID)
}
