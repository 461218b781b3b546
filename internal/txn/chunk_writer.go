package txn

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/txn/writeset"
	"github.com/handoffdb/handoffdb/internal/util/hardware"
)

// contextsField is the number of logpb.TransactionContexts.Contexts.
const contextsField = 1

// prefetchCount contexts of a payment fit in the first level of the CPU's cache.
const prefetchCount = 12

// chunkWriter encodes the contexts of one handoff chunk. Concatenated encodings decode as one
// message, so it builds one context at a time.
type chunkWriter struct {
	exporter *exporter
	buffer   []byte
	// overheadBytes is the memory that the transactions need beyond their encoding.
	overheadBytes int
	exported      *logpb.TransactionContext
	singleTimers  *logpb.TransactionContexts
}

func newChunkWriter(exporter *exporter, buffer []byte) *chunkWriter {
	return &chunkWriter{
		exporter: exporter, buffer: buffer, exported: &logpb.TransactionContext{Header: &api.TransactionHeader{}},
		singleTimers: &logpb.TransactionContexts{Timers: []*logpb.ContextTimers{{}}},
	}
}

func (w *chunkWriter) getBytes() int { return len(w.buffer) + w.overheadBytes }

// writeTransaction exports what is uncopied of c. It reports false if the chunk has no room.
func (w *chunkWriter) writeTransaction(c *transaction) (isCopied bool) {
	e, timers := w.exporter, w.singleTimers.Timers[0]
	switch {
	case c.hasRecord():
		e.revokeCopy(c)
		return true
	case c.getUncopiedBytes() == 0:
		return true
	case w.getBytes() >= e.leader.Settings.BulkBytes:
		return false
	}
	timers.Id, timers.TimeoutMs = c.ID[:], uint32(max(c.deadline-e.leader.Loop.Now(), 0).Milliseconds())
	timers.IdleMs = uint32(e.clients.getSilence(c).Milliseconds())
	if c.export.copyState == copyAged {
		w.buffer = api.MustAppend(w.buffer, w.singleTimers)
	} else {
		packed := exportTransaction(c, timers, w.exported)
		w.buffer = protowire.AppendTag(w.buffer, contextsField, protowire.BytesType)
		w.buffer = protowire.AppendVarint(w.buffer, uint64(w.exported.SizeVT()+len(packed)))
		w.buffer = append(api.MustAppend(w.buffer, w.exported), packed...)
		w.overheadBytes += transactionOverheadBytes + writeset.KeyOverheadBytes*c.GetLockCount()
	}
	c.export.copyState = copyCurrent
	return true
}

// writeUnchanged continues the pass over the transactions that exportPacing does not hold.
func (w *chunkWriter) writeUnchanged() (isComplete bool) {
	export, transactions := w.exporter, w.exporter.transactions.Members()
	for visitCount := range transactions {
		if export.nextIndex %= len(transactions); visitCount%prefetchCount == 0 {
			prefetchUncopied(transactions[export.nextIndex:min(export.nextIndex+prefetchCount, len(transactions))])
		}
		if c := transactions[export.nextIndex]; c.export.changedBytes == 0 && !w.writeTransaction(c) {
			return false
		}
		export.nextIndex++
	}
	return true
}

// prefetchUncopied loads the locks and writes of up to prefetchCount transactions. Their export
// would otherwise wait for one cache miss after another.
func prefetchUncopied(transactions []*transaction) {
	buffers := make([][]byte, 0, 2*prefetchCount)
	for _, c := range transactions {
		if _, packed := c.writes.Export(); c.export.copyState != copyCurrent {
			buffers = append(buffers, c.GetThinRecords(), packed)
		}
	}
	hardware.PrefetchAll(buffers)
}

// writeChanged exports the transactions that exportPacing holds, while the chunk has room.
func (w *chunkWriter) writeChanged() {
	pacing := &w.exporter.pacing
	for _, c := range pacing.changed {
		if c.export.changedBytes > 0 && !w.writeTransaction(c) {
			break
		}
		pacing.setChangedBytes(c, 0)
	}
	pacing.changed = slices.DeleteFunc(pacing.changed, func(c *transaction) bool { return c.export.changedBytes == 0 })
}
