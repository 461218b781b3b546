package client

import (
	"bytes"
	"context"
	"iter"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/router"
)

// maxBatchPageRows keeps the time for which a page of batch work delays other calls below a millisecond.
const maxBatchPageRows = 512

// page holds all rows of a range read before boundary.
type page struct {
	rows     []*api.Row
	boundary []byte
}

func newPage(bounds *api.RangeRead, result *api.ReadResult) page {
	return page{result.GetRows(), bounds.GetPageBoundary(result.GetResumeKey())}
}

// convertToResult returns the page as the first of bounds.
func (p page) convertToResult(bounds *api.RangeRead) *api.ReadResult {
	if bounds.EndsAt(p.boundary) {
		return &api.ReadResult{Rows: p.rows}
	}
	return &api.ReadResult{Rows: p.rows, ResumeKey: p.boundary}
}

// yieldPages yields the rows of bounds. readPage returns the first page of the unread part.
func yieldPages(bounds *api.RangeRead, yield func(Row, error) bool, readPage func(unread *api.RangeRead) (page, error)) {
	for isLast := bounds.IsEmpty(); !isLast; {
		current, err := readPage(bounds)
		if err != nil {
			yield(Row{}, err)
			return
		}
		for _, row := range current.rows {
			if !yield(Row{row.Key, row.Value}, nil) {
				return
			}
		}
		isLast, bounds = bounds.EndsAt(current.boundary), bounds.GetPartAfter(current.boundary)
	}
}

// readView selects the data that a Read sees. Its zero value is the latest.
type readView struct {
	snapshotID uint64
	timestamp  int64
	// followers is nil if only leaders serve the reads.
	followers *router.FollowerReads
}

// Get returns the latest committed value of key. It is linearizable, and takes
// no lock.
func (c *Client) Get(ctx context.Context, key []byte) (value []byte, found bool, err error) {
	return c.readKey(ctx, readView{}, key)
}

// Scan yields the rows of [start, end) in key order, as of one instant between the
// start of the iteration and its first row. An empty end is unbounded. An error is
// yielded last. Scan takes no locks, and must finish within the transaction timeout
// unless Config.RenewSnapshots is set.
func (c *Client) Scan(ctx context.Context, start, end []byte) iter.Seq2[Row, error] {
	return c.scanRange(ctx, &api.RangeRead{Start: start, End: end})
}

func (c *Client) scanRange(ctx context.Context, bounds *api.RangeRead) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		if err := api.ValidateRange(bounds.Start, bounds.End); err != nil {
			yield(Row{}, convertValidationError(err))
			return
		}
		var snapshot *Snapshot
		defer func() {
			if snapshot != nil {
				snapshot.Close()
			}
		}()
		yieldPages(bounds, yield, func(unread *api.RangeRead) (page, error) {
			if snapshot == nil {
				only, isComplete, err := c.tryReadSinglePage(ctx, bounds)
				if err != nil || isComplete {
					return only, err
				}
				if snapshot, err = c.OpenSnapshot(ctx, bounds.Start, bounds.End); err != nil {
					return page{}, err
				}
			}
			return c.readPage(ctx, snapshot.view, unread)
		})
	}
}

// tryReadSinglePage reads bounds if one linearizable Read can cover it.
func (c *Client) tryReadSinglePage(ctx context.Context, bounds *api.RangeRead) (only page, isComplete bool, err error) {
	span, err := c.router.Lookup(ctx, bounds.Start, 0)
	if err != nil || !bytes.Equal(bounds.GetPartInside(span).End, bounds.End) {
		return page{}, false, err
	}
	only, err = c.readPage(ctx, readView{}, bounds)
	return only, bounds.EndsAt(only.boundary), err
}

func (c *Client) readKey(ctx context.Context, view readView, key []byte) (value []byte, found bool, err error) {
	if err := api.ValidateKey(key); err != nil {
		return nil, false, convertValidationError(err)
	}
	result, err := c.executeRead(ctx, view, key, func(*api.Descriptor) *api.Read { return &api.Read{Keys: [][]byte{key}} })
	if err != nil {
		return nil, false, err
	}
	if len(result.GetValues()) != 1 {
		return nil, false, errMalformedResponse
	}
	return result.Values[0].Value, result.Values[0].Found, nil
}

// readPage reads the first page of bounds.
func (c *Client) readPage(ctx context.Context, view readView, bounds *api.RangeRead) (page, error) {
	first, _, err := c.readPartitionPage(ctx, view, bounds)
	return first, err
}

// readPartitionPage is readPage, and also returns the part of bounds on the page's partition.
func (c *Client) readPartitionPage(ctx context.Context, view readView, bounds *api.RangeRead) (first page, part *api.RangeRead, err error) {
	result, err := c.executeRead(ctx, view, bounds.GetFirstKey(), func(span *api.Descriptor) *api.Read {
		part = bounds.GetPartInside(span)
		if api.GetPriority(ctx) == api.PriorityBatch && (part.Limit == 0 || part.Limit > maxBatchPageRows) {
			part.Limit = maxBatchPageRows
		}
		return &api.Read{Range: part}
	})
	if err == nil && bounds.HasOptions() != result.GetHasRangeOptions() {
		err = errRangeOptionsIgnored
	}
	return newPage(part, result), part, err
}

// executeRead sends the Read that newRead builds to the partition of key.
func (c *Client) executeRead(ctx context.Context, view readView, key []byte, newRead func(span *api.Descriptor) *api.Read) (*api.ReadResult, error) {
	newRequest := func(span *api.Descriptor) *api.Request {
		read := newRead(span)
		read.SnapshotId, read.Timestamp = view.snapshotID, view.timestamp
		return &api.Request{Body: &api.Request_Read{Read: read}}
	}
	// The permits that pace batch work are the leaders'.
	if view.followers != nil && api.GetPriority(ctx) != api.PriorityBatch {
		if result := view.followers.TryRead(ctx, key, newRequest); result != nil {
			return result, nil
		}
	}
	response, err := c.router.CallByKey(ctx, key, newRequest)
	return response.GetResult(), convertResponseError(err)
}
