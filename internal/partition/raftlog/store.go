package raftlog

import (
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/disk/logstore"
	"github.com/handoffdb/handoffdb/internal/util/indexset"
)

// Config describes the loop and the disk of a Store.
type Config struct {
	Loop    *eventloop.Loop
	Runtime env.Runtime
	// AppendBatch copies encoded to the write-ahead log, and calls done, on any goroutine, once it is durable.
	AppendBatch func(encoded []byte, done func())
	// Pages holds the retained entries of the whole node, in pages of about PageBytes.
	Pages     *logstore.Store
	PageBytes int
	// MaxLogBytes bounds the memory of one log's applied entries, and MaxTotalBytes that of all.
	MaxLogBytes, MaxTotalBytes int
}

// Consumer tells a log which entries are still in use.
type Consumer struct {
	GetAppliedIndex func() uint64
	// IsLeader reports whether applied entries may be read for followers.
	IsLeader func() bool
	// HandleRead is called when a Log.ReadEntries that had to wait can be repeated.
	HandleRead func()
}

// Store connects the logs of one event loop to the disk, and divides their memory budget.
type Store struct {
	config Config
	writer writer
	saver  saver
	logs   indexset.Set[*retainedLog]
	// memoryBytes is the size of all logs' entries as of their last compaction.
	memoryBytes int
}

// NewStore returns a Store without logs.
func NewStore(config Config) *Store {
	s := &Store{config: config, writer: writer{appendBatch: config.AppendBatch}}
	handleSync := s.writer.handleSync
	s.writer.postSync = func() { config.Loop.Post(handleSync) }
	return s
}

// OpenLog adds log, which is new, replayed or closed. Its ReplicatedIndex starts at 0.
func (s *Store) OpenLog(partitionID uint64, log *Log, consumer Consumer) {
	retained := &retainedLog{partitionID: partitionID, consumer: consumer, store: s.config.Pages, log: log}
	retained.reader = pageReader{retained: retained, loop: s.config.Loop, runtime: s.config.Runtime, handleRead: consumer.HandleRead}
	log.store, log.retained, log.syncCount, log.recordTickCount, log.ReplicatedIndex = s, retained, 0, 0, 0
	s.logs.Add(retained)
}

// Close releases the log's pages and its share of the memory budget. The rest stays readable.
func (l *Log) Close() {
	l.retained.clear()
	l.retained.isClosed = true
	l.store.memoryBytes -= l.retained.memoryBytes
	l.store.logs.Remove(l.retained)
}

// WriteRecord queues a record of the hard state and of entries, which must be in the log.
func (l *Log) WriteRecord(entries []Entry) { l.queueRecord(entries, false) }

// WriteReset queues a record of the hard state that makes replay ignore all earlier entries.
func (l *Log) WriteReset() { l.queueRecord(nil, true) }

func (l *Log) queueRecord(entries []Entry, resetsLog bool) {
	record := l.makeRecord(&l.store.writer, l.retained.partitionID, entries)
	record.ReplicatedIndex, record.ResetLog = l.ReplicatedIndex, resetsLog
	l.syncCount, l.recordTickCount = l.store.writer.writeRecord(record), 0
}

// ScheduleRecord makes TickScheduledRecord write the hard state, unless another record carries it first.
func (l *Log) ScheduleRecord(tickCount int) { l.recordTickCount = tickCount }

// HasScheduledRecord reports whether no record has followed ScheduleRecord.
func (l *Log) HasScheduledRecord() bool { return l.recordTickCount > 0 }

// TickScheduledRecord writes a record that is due, if canWrite, and reports whether one is still scheduled.
func (l *Log) TickScheduledRecord(canWrite bool) (isBusy bool) {
	if l.recordTickCount > 1 {
		l.recordTickCount--
	} else if l.recordTickCount == 1 && canWrite {
		l.WriteRecord(nil)
	}
	return l.HasScheduledRecord()
}

// CallAfterSync runs callback once the log's records are durable, which may be at once.
func (l *Log) CallAfterSync(callback func()) {
	if l.syncCount <= l.store.writer.syncedCount {
		callback()
	} else {
		l.store.CallAfterSync(callback)
	}
}

// WriteHardState queues a record of log, which is not open.
func (s *Store) WriteHardState(partitionID uint64, log *Log) {
	s.writer.writeRecord(log.makeRecord(&s.writer, partitionID, nil))
}

// CallAfterSync runs callback once the records of all logs are durable, which may be at once.
func (s *Store) CallAfterSync(callback func()) { s.writer.callAfterSync(callback) }

// SubmitRecords appends the queued records to the write-ahead log. It must end every turn.
func (s *Store) SubmitRecords() { s.writer.submitRecords() }
