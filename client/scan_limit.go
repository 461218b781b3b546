package client

import (
	"context"
	"iter"

	"github.com/handoffdb/handoffdb/api"
)

// maxCountedBytes bounds the rows that ScanWithLimit reads only to count them.
const maxCountedBytes = 16 * api.MaxPageBytes

// ScanWithLimit yields the first limit rows of Scan, with the same guarantees. A limit
// of 0 is unlimited. If those rows have at most 16 MiB, it does not involve the partitions
// after the last of them, and so does not wait for one that is unavailable.
func (c *Client) ScanWithLimit(ctx context.Context, start, end []byte, limit uint64) iter.Seq2[Row, error] {
	if limit == 0 || api.ValidateRange(start, end) != nil || !api.IsBeforeEnd(start, end) {
		return c.Scan(ctx, start, end)
	}
	return func(yield func(Row, error) bool) {
		var rowCount uint64
		err := c.scanPrefix(ctx, start, end, limit, func(row Row, err error) bool {
			rowCount++
			return yield(row, err) && rowCount < limit
		})
		if err != nil {
			yield(Row{}, err)
		}
	}
}

// scanPrefix yields a prefix of [start, end) as of one instant, which has at least limit
// rows or is the whole range. It returns the errors that precede the first row.
//
// A snapshot cannot be extended to further partitions, since they have not retained the
// rows of its instant. The prefix is therefore chosen by the latest rows, and counted
// again in its snapshot before a row is yielded. If rows are missing there, the next
// snapshot's prefix is longer by that many rows.
func (c *Client) scanPrefix(ctx context.Context, start, end []byte, limit uint64, yield func(Row, error) bool) error {
	latest, err := c.countRows(ctx, readView{}, start, end, limit)
	if err != nil {
		return err
	}
	if latest.pageCount == 1 && (latest.rowCount == limit || latest.last.isLast(end)) {
		yieldPages(start, latest.last.end, yield, func([]byte) (page, error) { return latest.last, nil })
		return nil
	}
	latest.last.rows = nil
	for missingCount := limit; latest.rowCount == missingCount; latest.last.rows = nil {
		prefixEnd := latest.spanEnd
		pinned, err := c.scanIfComplete(ctx, start, prefixEnd, limit, yield)
		if err != nil || pinned.rowCount == limit {
			return err
		}
		if !pinned.last.isLast(prefixEnd) || pinned.last.isLast(end) {
			break
		}
		missingCount = limit - pinned.rowCount
		if latest, err = c.countRows(ctx, readView{}, prefixEnd, end, missingCount); err != nil {
			return err
		}
	}
	c.Scan(ctx, start, end)(yield)
	return nil
}

// scanIfComplete counts the rows of a snapshot of [start, end), and yields them if they reach limit.
func (c *Client) scanIfComplete(ctx context.Context, start, end []byte, limit uint64, yield func(Row, error) bool) (rowTally, error) {
	snapshot, err := c.OpenSnapshot(ctx, start, end)
	if err != nil {
		return rowTally{}, err
	}
	defer snapshot.Close()
	pinned, err := c.countRows(ctx, snapshot.view, start, end, limit)
	if pinned.last.rows = nil; pinned.rowCount == limit {
		snapshot.Scan(ctx, start, pinned.last.end)(yield)
	}
	return pinned, err
}

// rowTally is the result of countRows.
type rowTally struct {
	rowCount  uint64
	pageCount int
	last      page
	// spanEnd is the end of the counted range on the partition of the last page.
	spanEnd []byte
}

// countRows reads the non-empty range [start, end) up to limit rows or maxCountedBytes.
func (c *Client) countRows(ctx context.Context, view readView, start, end []byte, limit uint64) (tally rowTally, err error) {
	for byteCount := 0; ; start = tally.last.end {
		// The next read may wait for an outage, and must hold no rows meanwhile.
		tally.last.rows = nil
		bounds := &api.RangeRead{Start: start, End: end, Limit: uint32(min(limit-tally.rowCount, api.MaxPageRows))}
		if tally.last, tally.spanEnd, err = c.readLimitedPage(ctx, view, bounds); err != nil {
			return rowTally{}, err
		}
		tally.pageCount++
		tally.rowCount += uint64(len(tally.last.rows))
		for _, row := range tally.last.rows {
			byteCount += len(row.Key) + len(row.Value)
		}
		if tally.rowCount == limit || tally.last.isLast(end) || byteCount > maxCountedBytes {
			return tally, nil
		}
	}
}
