package client

import (
	"bytes"
	"context"
	"iter"

	"github.com/handoffdb/handoffdb/api"
)

// page holds all rows from the start of a range read up to end.
type page struct {
	rows []*api.Row
	end  []byte
}

func newPage(bounds *api.RangeRead, result *api.ReadResult) page {
	if resumeKey := result.GetResumeKey(); len(resumeKey) > 0 {
		return page{result.Rows, resumeKey}
	}
	return page{result.GetRows(), bounds.End}
}

// isLast reports whether the page reaches end.
func (p page) isLast(end []byte) bool { return len(p.end) == 0 || !api.IsBeforeEnd(p.end, end) }

// yieldPages yields the rows of [start, end), which it fetches with readPage.
func yieldPages(start, end []byte, yield func(Row, error) bool, readPage func(start []byte) (page, error)) {
	for isLast := !api.IsBeforeEnd(start, end); !isLast; {
		current, err := readPage(start)
		if err != nil {
			yield(Row{}, err)
			return
		}
		for _, row := range current.rows {
			if !yield(Row{row.Key, row.Value}, nil) {
				return
			}
		}
		start, isLast = current.end, current.isLast(end)
	}
}

// readView selects the data that a Read sees. Its zero value is the latest.
type readView struct {
	snapshotID uint64
	timestamp  int64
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
	return func(yield func(Row, error) bool) {
		if err := api.ValidateRange(start, end); err != nil {
			yield(Row{}, convertValidationError(err))
			return
		}
		var snapshot *Snapshot
		defer func() {
			if snapshot != nil {
				snapshot.Close()
			}
		}()
		yieldPages(start, end, yield, func(pageStart []byte) (page, error) {
			if snapshot == nil {
				only, isComplete, err := c.tryReadSinglePage(ctx, start, end)
				if err != nil || isComplete {
					return only, err
				}
				if snapshot, err = c.OpenSnapshot(ctx, start, end); err != nil {
					return page{}, err
				}
			}
			return c.readPage(ctx, snapshot.view, pageStart, end)
		})
	}
}

// tryReadSinglePage reads [start, end) if one linearizable Read can cover it.
func (c *Client) tryReadSinglePage(ctx context.Context, start, end []byte) (only page, isComplete bool, err error) {
	span, err := c.router.Lookup(ctx, start, 0)
	if err != nil {
		return page{}, false, err
	}
	if _, clampedEnd := span.ClampRange(start, end); !bytes.Equal(clampedEnd, end) {
		return page{}, false, nil
	}
	only, err = c.readPage(ctx, readView{}, start, end)
	return only, only.isLast(end), err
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

// readPage reads the first page of [start, end).
func (c *Client) readPage(ctx context.Context, view readView, start, end []byte) (page, error) {
	first, _, err := c.readLimitedPage(ctx, view, &api.RangeRead{Start: start, End: end})
	return first, err
}

// readLimitedPage reads the first page of requested. spanEnd is the end of that range on
// the page's partition.
func (c *Client) readLimitedPage(ctx context.Context, view readView, requested *api.RangeRead) (first page, spanEnd []byte, err error) {
	bounds := &api.RangeRead{Limit: requested.Limit}
	result, err := c.executeRead(ctx, view, requested.Start, func(span *api.Descriptor) *api.Read {
		bounds.Start, bounds.End = span.ClampRange(requested.Start, requested.End)
		return &api.Read{Range: bounds}
	})
	return newPage(bounds, result), bounds.End, err
}

// executeRead sends the Read that newRead builds to the partition of key.
func (c *Client) executeRead(ctx context.Context, view readView, key []byte, newRead func(span *api.Descriptor) *api.Read) (*api.ReadResult, error) {
	response, err := c.router.CallByKey(ctx, key, func(span *api.Descriptor) *api.Request {
		read := newRead(span)
		read.SnapshotId, read.Timestamp = view.snapshotID, view.timestamp
		return &api.Request{Body: &api.Request_Read{Read: read}}
	})
	return response.GetResult(), convertResponseError(err)
}
