package txn

import (
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// pendingPage is the scan of a transaction's request.
type pendingPage struct {
	sequence uint64
	bounds   *api.RangeRead
	// page is nil until it is read.
	page *storage.Page
}

// preparePage reports whether c has read the page of its statement. Otherwise the statement
// is executed again once it has. A resent statement continues the same read.
func (m *Manager) preparePage(c *transaction, bounds *api.RangeRead) bool {
	if c.read.scan != nil && c.read.scan.sequence == c.sequence && proto.Equal(c.read.scan.bounds, bounds) {
		return c.read.scan.page != nil
	}
	scan := &pendingPage{sequence: c.sequence, bounds: bounds}
	c.read.scan = scan
	m.locks.CancelWait(&c.Owner)
	m.AddBackgroundRead(func() (func() int, func()) {
		if m.leader.IsFrozen() || c.read.scan != scan {
			return nil, nil
		}
		page, read := m.partition.Rows.OpenPage(storage.View{TransactionID: c.ID[:]}, bounds, c.writes.ListRange(bounds.Start, bounds.End))
		return read, m.leader.SkipIfFrozen(func() {
			if scan.page = page; c.read.scan == scan && c.call.GetRequest().GetStatement() != nil && c.sequence == scan.sequence {
				m.executeCall(c)
			}
		})
	})
	return false
}
