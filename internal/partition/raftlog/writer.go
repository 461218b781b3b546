package raftlog

import (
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

	batch      logpb.LogBatch
	batchBytes int
	buffer     []byte
	// callbacks wait for batch, and submitted[i] for the i-th unsynced batch.
	callbacks []func()
	submitted [][]func()
	// syncedCount is the number of batches that are durable.
	syncedCount uint64
}

// writeRecord queues record, and returns the syncedCount at which it is durable.
func (w *writer) writeRecord(record *logpb.LogRecord) uint64 {
	if w.batchBytes > maxBatchBytes {
		w.submitRecords()
	}
	w.batch.Records = append(w.batch.Records, record)
	for _, entry := range record.Entries {
		w.batchBytes += len(entry.Data)
	}
	return w.syncedCount + uint64(len(w.submitted)) + 1
}

// callAfterSync runs callback once all queued records are durable.
func (w *writer) callAfterSync(callback func()) {
	switch last := len(w.submitted) - 1; {
	case len(w.batch.Records) > 0:
		w.callbacks = append(w.callbacks, callback)
	case last >= 0:
		w.submitted[last] = append(w.submitted[last], callback)
	default:
		callback()
	}
}

// submitRecords appends the queued records to the node's log.
func (w *writer) submitRecords() {
	if len(w.batch.Records) == 0 {
		return
	}
	w.buffer = api.MustAppend(w.buffer[:0], &w.batch)
	w.submitted = append(w.submitted, w.callbacks)
	clear(w.batch.Records)
	w.batch.Records, w.batchBytes, w.callbacks = w.batch.Records[:0], 0, nil
	w.appendBatch(w.buffer, w.postSync)
	if cap(w.buffer) > maxBatchBytes {
		w.buffer = nil
	}
}

func (w *writer) handleSync() {
	callbacks := w.submitted[0]
	w.submitted[0], w.submitted = nil, w.submitted[1:]
	w.syncedCount++
	for _, callback := range callbacks {
		callback()
	}
}
