package txn

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/service"
	"github.com/handoffdb/handoffdb/internal/txn/writeset"
)

// copyState relates a context to the handoff chunks exported so far.
type copyState uint8

const (
	copyAbsent copyState = iota
	copyCurrent
	// copyAged is current except for its timers: it precedes a renewal.
	copyAged
	copyStale
)

// timerBytes is the estimated size of an logpb.ContextTimers.
const timerBytes = 40

// exporter writes the open transactions of the old leader into the chunks of a handoff.
type exporter struct {
	leader           *service.Leadership
	transactions     *transactionSet
	transactionsByID map[api.TransactionID]*transaction
	clients          *clientMonitor

	chunkCount int
	// nextIndex is where the search for uncopied transactions continues.
	nextIndex int
	// endedIDs are copied transactions that the next chunk must remove.
	endedIDs [][]byte
	pacing   exportPacing
}

// revokeCopy removes the copy of c, which has ended or has a record in the log.
func (e *exporter) revokeCopy(c *transaction) {
	if c.export.copyState != copyAbsent {
		c.export.copyState = copyAbsent
		e.endedIDs = append(e.endedIDs, c.ID[:])
	}
}

// getUncopiedBytes estimates what a switch has yet to export of c.
func (c *transaction) getUncopiedBytes() int {
	switch {
	case c.hasRecord() || c.export.copyState == copyCurrent:
		return 0
	case c.export.copyState == copyAged:
		return timerBytes
	}
	return c.accountedBytes
}

// GetUncopiedBytes estimates the size of the chunks that Freeze would return.
func (e *exporter) GetUncopiedBytes() (byteCount int) {
	for _, c := range e.transactions.Members() {
		byteCount += c.getUncopiedBytes()
	}
	return byteCount
}

// ExportChunk returns the next chunk of a handoff, whose contexts it appends to
// buffer, and whether it leaves nothing uncopied but changes since StartPacing. The
// Manager keeps serving; a context that changes is exported again.
func (e *exporter) ExportChunk(buffer []byte) (chunk *logpb.HandoffChunk, isComplete bool) {
	writer := newChunkWriter(e, buffer)
	if e.HasManyChanges() && e.pacing.creditBytes >= 0 {
		writer.writeChanged()
	}
	changedBytes := writer.getBytes()
	isComplete = writer.writeUnchanged()
	e.pacing.creditBytes += writer.getBytes() - 2*changedBytes
	writer.writeChanged()
	buffer = api.MustAppend(writer.buffer, &logpb.TransactionContexts{EndedIds: e.endedIDs})
	e.endedIDs = nil
	e.chunkCount++
	return &logpb.HandoffChunk{FormatVersion: storage.HandoffFormatVersion, Contexts: buffer, First: e.chunkCount == 1}, isComplete
}

// CancelExport abandons the handoff. It returns a chunk that discards the exported
// ones, or nil if there are none.
func (e *exporter) CancelExport() *logpb.HandoffChunk {
	for _, c := range e.pacing.changed {
		c.export.changedBytes = 0
	}
	chunkCount := e.chunkCount
	if e.chunkCount, e.nextIndex, e.endedIDs, e.pacing = 0, 0, nil, (exportPacing{}); chunkCount == 0 {
		return nil
	}
	for _, c := range e.transactions.Members() {
		c.export.copyState = copyAbsent
	}
	return &logpb.HandoffChunk{FormatVersion: storage.HandoffFormatVersion, First: true}
}

// exportPreparedTimers appends the silence of the prepared transactions to buffer. It omits the short
// ones, which are nearly all.
func (e *exporter) exportPreparedTimers(buffer []byte) []byte {
	batch := &logpb.TransactionContexts{}
	for _, c := range e.transactions.Members() {
		if c.IsPrepared() && len(batch.PreparedTimers) < e.leader.Settings.BulkBytes/timerBytes {
			if silence := e.clients.getSilence(c); silence >= service.RetryInterval {
				batch.PreparedTimers = append(batch.PreparedTimers, &logpb.ContextTimers{Id: c.ID[:], IdleMs: uint32(silence.Milliseconds())})
			}
		}
	}
	return api.MustAppend(buffer, batch)
}

// exportTransaction sets exported, except for the packed writes, which it returns.
func exportTransaction(c *transaction, timers *logpb.ContextTimers, exported *logpb.TransactionContext) (packed []byte) {
	writes, packed := c.writes.Export()
	*exported.Header = api.TransactionHeader{
		Id: c.ID[:], Priority: c.Priority, Epoch: c.epoch, Sequence: c.sequence,
		TimeoutMs: timers.TimeoutMs, ExpiresWhenIdle: c.expiresWhenIdle, SessionId: c.leaseKey.SessionID, SessionNumber: c.leaseKey.Number,
	}
	*exported = logpb.TransactionContext{
		Header: exported.Header, Writes: writes, Locks: exportLocks(c),
		IdleMs: timers.IdleMs, AbortCause: c.abortCause, IdListed: c.isIDListed,
		Progress: c.effects.progress, DeletedPage: c.effects.deletedPage,
	}
	return packed
}

// exportLocks returns the locks of c that its writes do not imply.
func exportLocks(c *transaction) (locks []*logpb.Lock) {
	writes := writeset.Cursor{Set: &c.writes}
	for held := range c.ListLocks() {
		if !writes.Implies(held) {
			locks = append(locks, &logpb.Lock{Key: held.Key, End: held.End, IsRange: held.IsRange, Mode: uint32(held.Mode)})
		}
	}
	return locks
}
