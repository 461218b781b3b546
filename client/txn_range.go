package client

import (
	"bytes"
	"context"
	"iter"

	"github.com/handoffdb/handoffdb/api"
)

// firstPageRows bounds the first page of Txn.Scan, so that a caller that stops
// early has locked few rows beyond those that it saw.
const firstPageRows = 256

// Scan yields the rows of [start, end) in key order, and locks the range against
// writes and inserts. An empty end is unbounded. An error is yielded last. Rows are
// fetched in pages, so a write during the iteration may not be reflected in it.
func (t *Txn) Scan(ctx context.Context, start, end []byte) iter.Seq2[Row, error] {
	return t.scanRange(ctx, &api.RangeRead{Start: bytes.Clone(start), End: bytes.Clone(end), Limit: firstPageRows})
}

// ScanReverse is Scan in descending key order.
func (t *Txn) ScanReverse(ctx context.Context, start, end []byte) iter.Seq2[Row, error] {
	return t.scanRange(ctx, &api.RangeRead{Start: bytes.Clone(start), End: bytes.Clone(end), Limit: firstPageRows, Reverse: true})
}

// DeleteRange removes all rows of [start, end), and locks the range against writes and inserts. An
// empty end is unbounded. The leaders find the rows, so none travels to the client. Each counts toward
// the transaction's limits as a Delete does.
func (t *Txn) DeleteRange(ctx context.Context, start, end []byte) error {
	t.hasWrites = true
	for _, err := range t.scanRange(ctx, &api.RangeRead{Start: bytes.Clone(start), End: bytes.Clone(end), Delete: true}) {
		return err
	}
	return nil
}

// scanRange applies the limit of bounds only to the first page.
func (t *Txn) scanRange(ctx context.Context, bounds *api.RangeRead) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		if t.err != nil {
			yield(Row{}, t.err)
			return
		}
		if err := t.validateRangeAccess(bounds.Start, bounds.End); err != nil {
			yield(Row{}, t.failCall(err))
			return
		}
		yieldPages(bounds, yield, func(unread *api.RangeRead) (page, error) {
			if unread != bounds {
				unread.Limit = api.MaxPageRows
			}
			return t.readPage(ctx, unread)
		})
	}
}

func (t *Txn) readPage(ctx context.Context, bounds *api.RangeRead) (page, error) {
	if t.err != nil {
		return page{}, t.err
	}
	p, err := t.ensureParticipant(ctx, bounds.GetFirstKey())
	if err != nil {
		return page{}, err
	}
	pending := &pendingPage{bounds: bounds}
	p.page = pending
	err = t.executeStatements(ctx)
	return pending.result, err
}
