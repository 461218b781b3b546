package partition

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// maxBatchBytes ends a batch of log records early, to keep it far below the log's
// record limit.
const maxBatchBytes = 4 << 20

// logWriter batches a worker's records for the node's log.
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
func (w *worker) writeRecord(record *logpb.LogRecord) uint64 {
	writer := &w.writer
	if writer.batchBytes > maxBatchBytes {
		w.submitRecords()
	}
	writer.batch.Records = append(writer.batch.Records, record)
	for _, entry := range record.Entries {
		writer.batchBytes += len(entry.Data)
	}
	return writer.syncedCount + uint64(len(writer.submitted)) + 1
}

// callAfterSync runs callback once all queued records are durable.
func (w *worker) callAfterSync(callback func()) {
	writer := &w.writer
	switch last := len(writer.submitted) - 1; {
	case len(writer.batch.Records) > 0:
		writer.callbacks = append(writer.callbacks, callback)
	case last >= 0:
		writer.submitted[last] = append(writer.submitted[last], callback)
	default:
		callback()
	}
}

// submitRecords appends the queued records to the node's log.
func (w *worker) submitRecords() {
	writer := &w.writer
	if len(writer.batch.Records) == 0 {
		return
	}
	writer.buffer = api.MustAppend(writer.buffer[:0], &writer.batch)
	writer.submitted = append(writer.submitted, writer.callbacks)
	clear(writer.batch.Records)
	writer.batch.Records, writer.batchBytes, writer.callbacks = writer.batch.Records[:0], 0, nil
	w.metrics.Increment(metrics.LogWrites)
	w.progress.recordSubmission(w.loop.ReadClock())
	w.replicaStore.Log.Append(writer.buffer, func() {
		w.metrics.ObserveSyncLatency(w.progress.recordSync(w.loop.ReadClock()))
		w.loop.Post(w.handleSync)
	})
	if cap(writer.buffer) > maxBatchBytes {
		writer.buffer = nil
	}
	w.replicaStore.checkpointIfDue()
}

func (w *worker) handleSync() {
	writer := &w.writer
	callbacks := writer.submitted[0]
	writer.submitted[0], writer.submitted = nil, writer.submitted[1:]
	writer.syncedCount++
	for _, callback := range callbacks {
		callback()
	}
}
