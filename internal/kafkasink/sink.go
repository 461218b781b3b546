// Package kafkasink copies a change feed to a Kafka topic, exactly once.
//
// The records between two cursors and the later cursor are one Kafka transaction. The cursor is a record in
// a compacted topic, under the sink's transactional ID. A starting sink commits a marker there, which fences
// its predecessor and aborts that one's open transaction. It then reads up to the marker, and so sees the
// last committed cursor even while other sinks have open transactions.
//
// Invariant: a key goes to the same partition of the topic in every process, since the cursor has the partition count.
package kafkasink

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

const (
	// transactionTimeout is the longest that a broker accepts by default. It bounds an initial scan.
	transactionTimeout = 15 * time.Minute
	// idleCommitInterval separates the cursors of a feed without changes.
	idleCommitInterval = 10 * time.Second
	// DefaultMaxBatchBytes is within the default max.message.bytes of a topic.
	DefaultMaxBatchBytes = 1_000_000
	// maxBufferedBytes bounds the records that the brokers have not acknowledged.
	maxBufferedBytes = 64 << 20
	// requestOverheadBytes is what a request may have beyond one full batch, for its names and header.
	requestOverheadBytes = 32 << 10
	// minTransferTimeout is the default of kgo.RequestTimeoutOverhead.
	minTransferTimeout = 10 * time.Second
)

// Config describes one sink.
type Config struct {
	// Connection has the brokers and credentials.
	Connection []kgo.Opt
	// Topic must exist. CursorTopic is created if it does not.
	Topic, CursorTopic string
	Feed               *api.Feed
	// Start and End are those of client.FeedOptions.
	Start, End []byte
	// MaxBatchBytes also bounds one record.
	MaxBatchBytes int32
	// Timeout bounds each wait for the brokers, counted from their latest acknowledgement. 0 is unlimited.
	Timeout time.Duration
	// EncodeChange returns the value of a record, whose key is that of change.
	EncodeChange func(event client.FeedEvent, change client.Change) []byte
}

// Sink is not safe for concurrent use.
type Sink struct {
	config   Config
	kafka    *kgo.Client
	progress *progressTimer
	// id is the transactional ID, and the key of the cursor.
	id string
	// partitionCount partitions of the topic get changes.
	partitionCount int
	// topicID is "" if the brokers have no topic IDs.
	topicID string
	// Cursor is the last one that this sink or a predecessor has committed, or "".
	Cursor string
}

// Open takes over from any earlier sink with the same feed, topic and range.
func Open(ctx context.Context, config Config) (*Sink, error) {
	return openWithID(ctx, config, config.formatID())
}

// openWithID fences id, and continues under the ID that has the range's cursor, which may spell it differently.
func openWithID(ctx context.Context, config Config, id string) (*Sink, error) {
	progress, batchBytes := &progressTimer{}, cmp.Or(config.MaxBatchBytes, DefaultMaxBatchBytes)
	kafka, err := kgo.NewClient(append([]kgo.Opt{
		kgo.TransactionalID(id), kgo.TransactionTimeout(transactionTimeout), kgo.RecordPartitioner(kgo.ManualPartitioner()),
		kgo.ProducerBatchMaxBytes(batchBytes), kgo.MaxBufferedBytes(maxBufferedBytes),
		// Progress shows only per request, and the library resends one whose transfer outlasts its own timeout.
		kgo.WithHooks(progress), kgo.BrokerMaxWriteBytes(batchBytes + requestOverheadBytes),
		kgo.RequestTimeoutOverhead(min(max(config.Timeout, minTransferTimeout), transactionTimeout)),
		kgo.KeepControlRecords(), kgo.FetchMaxPartitionBytes(maxCursorFetchBytes),
	}, config.Connection...)...)
	if err != nil {
		return nil, err
	}
	s := &Sink{config: config, kafka: kafka, progress: progress, id: id}
	cursor, err := s.loadCursor(ctx)
	selectedID := id
	if cursor != nil {
		selectedID, err = string(cursor.Key), s.continueFrom(cursor)
	}
	if err == nil && selectedID != id {
		s.Close()
		return openWithID(ctx, config, selectedID)
	}
	if err != nil {
		s.Close()
		return nil, fmt.Errorf("read cursor %q from Kafka topic %q: %w", id, config.CursorTopic, err)
	}
	return s, nil
}

func (s *Sink) loadCursor(ctx context.Context) (*kgo.Record, error) {
	if err := s.callWithTimeout(ctx, s.prepareTopics); err != nil {
		return nil, err
	}
	cursorsByID, rivalIDs, err := s.readCursors(ctx)
	if err != nil {
		return nil, err
	}
	if cursor, err := s.config.selectCursor(cursorsByID); cursor != nil || err != nil || len(rivalIDs) == 0 {
		return cursor, err
	}
	// A rival may be about to commit its first cursor. One that starts later fences s in the same way.
	for _, id := range rivalIDs {
		if err := s.fenceRival(ctx, id); err != nil {
			return nil, fmt.Errorf("fence %q: %w", id, err)
		}
	}
	if cursorsByID, _, err = s.readCursors(ctx); err != nil {
		return nil, err
	}
	return s.config.selectCursor(cursorsByID)
}

// Close aborts any open transaction, which would otherwise block the topic's consumers until the next Open.
func (s *Sink) Close() {
	const abortTimeout = 2 * time.Second
	ctx, cancel := context.WithTimeout(context.Background(), abortTimeout)
	defer cancel()
	// After a failure, the transaction's timeout or the next Open aborts it.
	if s.kafka.AbortBufferedRecords(ctx) == nil {
		_ = s.kafka.EndTransaction(ctx, kgo.TryAbort)
	}
	s.kafka.Close()
}

func (s *Sink) callWithTimeout(ctx context.Context, call func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s.progress.startWait(s.config.Timeout, cancel)
	defer s.progress.endWait()
	err := call(ctx)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// commitWithRecord ends the open transaction with a record in the cursor topic.
func (s *Sink) commitWithRecord(ctx context.Context, record *kgo.Record) error {
	record.Topic = s.config.CursorTopic
	// ProduceSync would ignore ctx once the record is sent.
	promise := kgo.AbortingFirstErrPromise(s.kafka)
	s.kafka.Produce(ctx, record, promise.Promise())
	if err := s.waitForRecords(ctx, promise); err != nil {
		return err
	}
	return s.kafka.EndTransaction(ctx, kgo.TryCommit)
}

func (s *Sink) waitForRecords(ctx context.Context, records *kgo.FirstErrPromise) error {
	if err := s.kafka.Flush(ctx); err != nil {
		return err
	}
	return records.Err()
}

// CopyEvents produces events, which must start at Cursor, until they end or an error occurs.
func (s *Sink) CopyEvents(ctx context.Context, events iter.Seq2[client.FeedEvent, error]) error {
	// A record's context must outlast its delivery, so only a blocked Produce cancels it.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	partitioner := kgo.StickyKeyPartitioner(nil).ForTopic(s.config.Topic)
	var open *kgo.FirstErrPromise
	var commitTime time.Time
	for event, err := range events {
		if err != nil {
			return err
		}
		if open == nil && event.Kind == client.FeedResolved && time.Since(commitTime) < idleCommitInterval {
			continue
		}
		if open == nil {
			if err := s.kafka.BeginTransaction(); err != nil {
				return fmt.Errorf("begin a Kafka transaction: %w", err)
			}
			open = kgo.AbortingFirstErrPromise(s.kafka)
		}
		s.progress.startWait(s.config.Timeout, cancel)
		for _, change := range event.Changes {
			record := &kgo.Record{Topic: s.config.Topic, Key: change.Key, Value: s.config.EncodeChange(event, change)}
			record.Partition = int32(partitioner.Partition(record, s.partitionCount))
			s.kafka.Produce(ctx, record, open.Promise())
		}
		if s.progress.endWait(); ctx.Err() != nil {
			return fmt.Errorf("write to Kafka topic %q: %w", s.config.Topic, context.Cause(ctx))
		}
		if event.Kind == client.FeedResolved {
			if err := s.callWithTimeout(ctx, func(ctx context.Context) error { return s.commitCursor(ctx, open, event.Cursor) }); err != nil {
				return fmt.Errorf("write to Kafka topic %q: %w", s.config.Topic, err)
			}
			open, commitTime, s.Cursor = nil, time.Now(), event.Cursor
		}
	}
	return nil
}

// commitCursor commits only if the brokers have accepted all records, which EndTransaction does not check.
func (s *Sink) commitCursor(ctx context.Context, records *kgo.FirstErrPromise, cursor string) error {
	if err := s.waitForRecords(ctx, records); err != nil {
		return err
	}
	return s.commitWithRecord(ctx, s.newCursorRecord(cursor))
}
