package txn

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/lock"
)

// maxDeletedPageRows bounds the time for which one page of a range delete occupies the loop.
const maxDeletedPageRows = 256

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
	if c.effects.deletedPage != nil {
		return true
	}
	if c.read.scan != nil && c.read.scan.sequence == c.sequence && proto.Equal(c.read.scan.bounds, bounds) {
		return c.read.scan.page != nil
	}
	scan := &pendingPage{sequence: c.sequence, bounds: bounds}
	c.read.scan = scan
	m.locks.CancelWait(&c.Owner)
	m.AddBackgroundRead(c.call.GetConnection(), func() (func() int, func()) {
		if m.leader.IsFrozen() || c.read.scan != scan {
			return nil, nil
		}
		limited := bounds.GetCoveredPart(nil)
		if bounds.Delete {
			limited.Limit = min(cmp.Or(bounds.Limit, maxDeletedPageRows), maxDeletedPageRows)
		}
		page, read := m.partition.Rows.OpenPage(storage.View{TransactionID: c.ID[:]}, limited, c.writes.ListRange(bounds.Start, bounds.End))
		return read, m.leader.SkipIfFrozen(func() {
			if scan.page = page; c.read.scan == scan && c.call.GetRequest().GetStatement() != nil && c.sequence == scan.sequence {
				m.executeCall(c)
			}
		})
	})
	return false
}

// executePage reports whether c holds the locks of its prepared page, which result then has.
func (m *Manager) executePage(c *transaction, bounds *api.RangeRead, result *api.ReadResult) bool {
	result.HasRangeOptions = bounds.HasOptions()
	if deleted := c.effects.deletedPage; deleted != nil {
		if boundary := deleted.GetPageBoundary(nil); !bounds.EndsAt(boundary) {
			result.ResumeKey = boundary
		}
		return true
	}
	// The page's extent is known only after reading it.
	result.Rows, result.ResumeKey = c.read.scan.page.GetRows()
	if covered, ok := getPageLock(bounds, result.ResumeKey); ok && !m.acquireReadLock(c, covered) {
		return false
	}
	if !bounds.Delete {
		return true
	}
	c.commit.admission.hasRangeDelete = true
	deletes := make([]*api.Mutation, len(result.Rows))
	for index, row := range result.Rows {
		deletes[index] = &api.Mutation{Kind: api.MutationKind_MUTATION_KIND_DELETE, Key: row.Key}
	}
	if !m.bufferWrites(c, deletes) {
		return false
	}
	// The bounds would retain the whole request.
	c.effects.deletedPage = proto.CloneOf(bounds.GetCoveredPart(result.ResumeKey))
	result.Rows, c.read.scan = nil, nil
	return true
}

// getPageLock returns the lock on the keys that a page covers, or false if it covers none.
func getPageLock(page *api.RangeRead, resumeKey []byte) (lock.Lock, bool) {
	covered := page.GetCoveredPart(resumeKey)
	return lock.Lock{Key: covered.Start, End: covered.End, IsRange: true, Mode: lock.Shared}, !covered.IsEmpty()
}
