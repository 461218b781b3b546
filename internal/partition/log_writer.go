package partition

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// maxBatchBytes ends a batch of log records early, to keep it far below the log's
// record limit.
const maxBatchBytes = 4 << 20

// logWriter batches a host's records for the node's log.
type logWriter struct {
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
func (h *host) writeRecord(record *logpb.LogRecord) uint64 {
	w := &h.writer
	if w.batchBytes > maxBatchBytes {
		h.submitRecords()
	}
	w.batch.Records = append(w.batch.Records, record)
	for _, entry := range record.Entries {
		w.batchBytes += len(entry.Data)
	}
	return w.syncedCount + uint64(len(w.submitted)) + 1
}

// callAfterSync runs callback once all queued records are durable.
func (h *host) callAfterSync(callback func()) {
	w := &h.writer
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
func (h *host) submitRecords() {
	w := &h.writer
	if len(w.batch.Records) == 0 {
		return
	}
	w.buffer = api.MustAppend(w.buffer[:0], &w.batch)
	w.submitted = append(w.submitted, w.callbacks)
	clear(w.batch.Records)
	w.batch.Records, w.batchBytes, w.callbacks = w.batch.Records[:0], 0, nil
	h.Metrics.Increment(metrics.LogWrites)
	h.progress.recordSubmission(h.Loop.ReadClock())
	h.set.Log.Append(w.buffer, func() {
		h.Metrics.ObserveSyncLatency(h.progress.recordSync(h.Loop.ReadClock()))
		h.Loop.Post(h.handleSync)
	})
	if cap(w.buffer) > maxBatchBytes {
		w.buffer = nil
	}
	h.set.checkpointIfDue()
}

func (h *host) handleSync() {
	w := &h.writer
	callbacks := w.submitted[0]
	w.submitted[0], w.submitted = nil, w.submitted[1:]
	w.syncedCount++
	for _, callback := range callbacks {
		callback()
	}
}
