package txn

import (
	"bytes"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// requestEffects records what the copies of a transaction's latest request have written.
//
// Invariant: all copies of a statement together buffer its mutations once, and delete one page. A
// second buffering would undo the statement's own range delete, and a second page would exceed its limit.
type requestEffects struct {
	// deletedPage is nil unless the request has deleted the rows of these keys. After a split, they may
	// extend beyond the partition.
	deletedPage *api.RangeRead
	progress    logpb.RequestProgress
}

// mayMisreportDelete reports whether the caller behind header could take a range delete of c for another
// than the one that c holds. statement is nil for a commit.
func (m *Manager) mayMisreportDelete(c *transaction, statement *api.Statement, header *api.TransactionHeader) bool {
	isCopy, page := header.Sequence == c.sequence, c.effects.deletedPage
	isDetached := header.Sequence>>api.StatementNumberShift != 0
	if c.effects.progress == logpb.RequestProgress_REQUEST_PROGRESS_UNKNOWN {
		// A leader of format version 4 has exported c, and may have executed an earlier copy.
		// A further page does not mislead a Go client, unless buffering the mutations again undoes their deletes.
		bounds := statement.GetRange()
		isInRange := func(mutation *api.Mutation) bool { return bounds.ContainsKey(mutation.Key) }
		return isCopy && bounds.GetDelete() && (isDetached || slices.ContainsFunc(statement.Mutations, isInRange))
	}
	// After a split, a Go client repeats the delete with a new sequence, up to the end of its range. A detached
	// caller gets the page of one partition, and cannot learn which rows of the other one are deleted.
	isUnanswered := isCopy || header.Sequence > c.sequence && header.Epoch == 0
	if page == nil || !isDetached || !isUnanswered {
		return false
	}
	partition := m.partition.State.Partition
	start, end := partition.ClampRange(page.Start, page.End)
	return partition.Overlaps(page.Start, page.End) && (!bytes.Equal(start, page.Start) || !bytes.Equal(end, page.End))
}
