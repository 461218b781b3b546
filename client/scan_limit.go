package client

import (
	"context"
	"iter"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
)

// maxCountedBytes bounds the rows that ScanWithLimit reads only to count them.
const maxCountedBytes = 16 * api.MaxPageBytes

// ScanWithLimit yields the first limit rows of Scan, with the same guarantees. A limit
// of 0 is unlimited. If those rows have at most 16 MiB, it does not involve the partitions
// after the last of them, and so does not wait for one that is unavailable.
func (c *Client) ScanWithLimit(ctx context.Context, start, end []byte, limit uint64) iter.Seq2[Row, error] {
	return c.scanFirstRows(ctx, &api.RangeRead{Start: start, End: end}, limit)
}

// ScanReverse is ScanWithLimit in descending key order, so it yields the last limit rows of [start, end).
func (c *Client) ScanReverse(ctx context.Context, start, end []byte, limit uint64) iter.Seq2[Row, error] {
	return c.scanFirstRows(ctx, &api.RangeRead{Start: start, End: end, Reverse: true}, limit)
}

func (c *Client) scanFirstRows(ctx context.Context, bounds *api.RangeRead, limit uint64) iter.Seq2[Row, error] {
	if limit == 0 || api.ValidateRange(bounds.Start, bounds.End) != nil || bounds.IsEmpty() {
		return c.scanRange(ctx, bounds)
	}
	return func(yield func(Row, error) bool) {
		var rowCount uint64
		err := c.scanPrefix(ctx, bounds, limit, func(row Row, err error) bool {
			rowCount++
			return yield(row, err) && rowCount < limit
		})
		if err != nil {
			yield(Row{}, err)
		}
	}
}

// scanPrefix yields a prefix of bounds as of one instant, which has at least limit
// rows or is the whole range. It returns the errors that precede the first row.
//
// A snapshot cannot be extended to further partitions, since they have not retained the
// rows of its instant. The prefix is therefore chosen by the latest rows, and counted
// again in its snapshot before a row is yielded. If rows are missing there, the next
// snapshot's prefix is longer by that many rows.
func (c *Client) scanPrefix(ctx context.Context, bounds *api.RangeRead, limit uint64, yield func(Row, error) bool) error {
	latest, err := c.countRows(ctx, readView{}, bounds, limit)
	if err != nil {
		return err
	}
	if latest.pageCount == 1 && (latest.rowCount == limit || bounds.EndsAt(latest.last.boundary)) {
		yieldPages(bounds.GetPartBefore(latest.last.boundary), yield, func(*api.RangeRead) (page, error) { return latest.last, nil })
		return nil
	}
	latest.last.rows = nil
	for missingCount := limit; latest.rowCount == missingCount; latest.last.rows = nil {
		prefix := bounds.GetPartBefore(latest.spanBoundary)
		pinned, err := c.scanIfComplete(ctx, prefix, limit, yield)
		if err != nil || pinned.rowCount == limit {
			return err
		}
		if !prefix.EndsAt(pinned.last.boundary) || bounds.EndsAt(pinned.last.boundary) {
			break
		}
		missingCount = limit - pinned.rowCount
		if latest, err = c.countRows(ctx, readView{}, bounds.GetPartAfter(latest.spanBoundary), missingCount); err != nil {
			return err
		}
	}
	c.scanRange(ctx, bounds)(yield)
	return nil
}

// scanIfComplete counts the rows of a snapshot of bounds, and yields them if they reach limit.
func (c *Client) scanIfComplete(ctx context.Context, bounds *api.RangeRead, limit uint64, yield func(Row, error) bool) (rowTally, error) {
	snapshot, err := c.OpenSnapshot(ctx, bounds.Start, bounds.End)
	if err != nil {
		return rowTally{}, err
	}
	defer snapshot.Close()
	pinned, err := c.countRows(ctx, snapshot.view, bounds, limit)
	if pinned.last.rows = nil; pinned.rowCount == limit {
		snapshot.scanRange(ctx, bounds.GetPartBefore(pinned.last.boundary))(yield)
	}
	return pinned, err
}

// rowTally is the result of countRows.
type rowTally struct {
	rowCount  uint64
	pageCount int
	last      page
	// spanBoundary follows the counted range on the partition of the last page.
	spanBoundary []byte
}

// countRows reads the non-empty range bounds up to limit rows or maxCountedBytes.
func (c *Client) countRows(ctx context.Context, view readView, bounds *api.RangeRead, limit uint64) (tally rowTally, err error) {
	for byteCount, unread := 0, proto.CloneOf(bounds); ; unread = bounds.GetPartAfter(tally.last.boundary) {
		// The next read may wait for an outage, and must hold no rows meanwhile.
		tally.last.rows = nil
		unread.Limit = uint32(min(limit-tally.rowCount, api.MaxPageRows))
		var part *api.RangeRead
		if tally.last, part, err = c.readPartitionPage(ctx, view, unread); err != nil {
			return rowTally{}, err
		}
		tally.spanBoundary = part.GetPageBoundary(nil)
		tally.pageCount++
		tally.rowCount += uint64(len(tally.last.rows))
		for _, row := range tally.last.rows {
			byteCount += len(row.Key) + len(row.Value)
		}
		if tally.rowCount == limit || bounds.EndsAt(tally.last.boundary) || byteCount > maxCountedBytes {
			return tally, nil
		}
	}
}
