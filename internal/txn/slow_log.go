package txn

import (
	"strings"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
)

// slowLog holds the latest slow transactions of one event loop.
type slowLog struct {
	// entries is a ring, in which addedCount is the next position.
	entries    [api.MaxDiagnosticsLimit]slowEntry
	addedCount int
}

type slowEntry struct {
	id             api.TransactionID
	partitionID    uint64
	state          api.TransactionState
	endTime, total time.Duration
	timeline       timeline
}

func (r *phaseRecorder) logSlowTransaction(c *transaction, state api.TransactionState, total time.Duration) {
	r.leader.Metrics.Increment(metrics.SlowTransactions)
	log, id := r.slowLog, c.ID
	if state == api.TransactionState_TRANSACTION_STATE_COMMITTED && !c.hasRecord() {
		// The status of this ID would be aborted.
		id = api.TransactionID{}
	}
	log.entries[log.addedCount%len(log.entries)] = slowEntry{id, r.leader.PartitionID, state, r.leader.Loop.Now(), total, c.timeline}
	log.addedCount++
}

// listLatest returns up to limit entries, newest first.
func (l *slowLog) listLatest(limit int, now time.Duration) (transactions []*api.SlowTransaction) {
	for offset := range min(limit, l.addedCount, len(l.entries)) {
		entry := l.entries[(l.addedCount-1-offset)%len(l.entries)]
		durations := entry.timeline.durations
		transaction := &api.SlowTransaction{
			Id: entry.id[:], PartitionId: entry.partitionID, Client: entry.timeline.describeClient(),
			Outcome: strings.ToLower(strings.TrimPrefix(entry.state.String(), "TRANSACTION_STATE_")),
			AgeUs:   (now - entry.endTime).Microseconds(), TotalUs: entry.total.Microseconds(),
			AdmissionUs: durations[phaseAdmission].Microseconds(), QueueUs: durations[phaseQueue].Microseconds(),
			LockWaitUs: durations[phaseLockWait].Microseconds(), ExecutionUs: durations[phaseExecution].Microseconds(),
			IdleUs: durations[phaseIdle].Microseconds(), ReplicationUs: durations[phaseReplication].Microseconds(),
		}
		if details := entry.timeline.details; details != nil {
			transaction.LockKey = details.longestWaitKey
		}
		transactions = append(transactions, transaction)
	}
	return transactions
}
