package raftlog

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// maxBatchBytes ends a batch of log records early, to keep it far below the log's
// record limit.
const maxBatchBytes = 4 << 20

// writer batches a loop's records for the node's log.
type writer struct {
	appendBatch func(encoded []byte, done func())
	// postSync is allocated once, instead of for each batch.
	postSync func()

	// batch is the encoded logpb.LogBatch of the queued records.
	batch []byte
	// record and entries are reused for each record, and single has only record.
	record  logpb.LogRecord
	entries entryEncoder
	single  logpb.LogBatch
	// callbacks wait for batch, and submitted[i] for the i-th unsynced batch.
	callbacks      []func()
	submitted      [][]func()
	spareCallbacks []func()
	// syncedCount is the number of batches that are durable.
	syncedCount uint64
}

// writeRecord queues record, and returns the syncedCount at which it is durable.
// It encodes the record at once, while its log is in the CPU's cache. Concatenated batches are one batch.
func (w *writer) writeRecord(record *logpb.LogRecord) uint64 {
	if len(w.batch) > maxBatchBytes {
		w.submitRecords()
	}
	w.single.Records = append(w.single.Records[:0], record)
	w.batch = api.MustAppend(w.batch, &w.single)
	for _, entry := range record.Entries {
		entry.Data = nil
	}
	return w.syncedCount + uint64(len(w.submitted)) + 1
}

// callAfterSync runs callback once all queued records are durable.
func (w *writer) callAfterSync(callback func()) {
	switch last := len(w.submitted) - 1; {
	case len(w.batch) > 0:
		w.callbacks = append(w.callbacks, callback)
	case last >= 0:
		w.submitted[last] = append(w.submitted[last], callback)
	default:
		callback()
	}
}

// submitRecords appends the queued records to the node's log.
func (w *writer) submitRecords() {
	if len(w.batch) == 0 {
		return
	}
	batch := w.batch
	w.submitted = append(w.submitted, w.callbacks)
	w.batch, w.callbacks, w.spareCallbacks = batch[:0], w.spareCallbacks, nil
	if cap(batch) > maxBatchBytes {
		w.batch = nil
	}
	w.appendBatch(batch, w.postSync)
}

func (w *writer) handleSync() {
	callbacks := w.submitted[0]
	w.submitted = slices.Delete(w.submitted, 0, 1)
	w.syncedCount++
	for _, callback := range callbacks {
		callback()
	}
	clear(callbacks)
	w.spareCallbacks = callbacks[:0]
}
