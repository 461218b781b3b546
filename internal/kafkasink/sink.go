// Package kafkasink copies a change feed to a Kafka topic, exactly once.
//
// The records between two cursors and the later cursor are one Kafka transaction. The cursor is a record in
// a compacted topic, under the sink's transactional ID. A starting sink commits a marker there, which fences
// its predecessor and aborts that one's open transaction. It then reads up to the marker, and so sees the
// last committed cursor even while other sinks have open transactions.
package kafkasink

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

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
)

// Config describes one sink.
type Config struct {
	// Connection has the brokers and credentials.
	Connection []kgo.Opt
	// Topic must exist. CursorTopic is created if it does not.
	Topic, CursorTopic string
	// ID is the transactional ID, and the key of the cursor.
	ID string
	// MaxBatchBytes also bounds one record.
	MaxBatchBytes int32
	// Timeout bounds each wait for the brokers. 0 is unlimited.
	Timeout time.Duration
	// EncodeChange returns the value of a record, whose key is that of change.
	EncodeChange func(event client.FeedEvent, change client.Change) []byte
}

// Sink is not safe for concurrent use.
type Sink struct {
	config Config
	kafka  *kgo.Client
	// Cursor is the last one that this sink or a predecessor has committed, or "".
	Cursor string
}

// Open takes over from any earlier sink with the same ID.
func Open(ctx context.Context, config Config) (*Sink, error) {
	kafka, err := kgo.NewClient(append([]kgo.Opt{
		kgo.TransactionalID(config.ID), kgo.TransactionTimeout(transactionTimeout), kgo.FetchIsolationLevel(kgo.ReadCommitted()),
		kgo.ProducerBatchMaxBytes(cmp.Or(config.MaxBatchBytes, DefaultMaxBatchBytes)), kgo.MaxBufferedBytes(maxBufferedBytes),
	}, config.Connection...)...)
	if err != nil {
		return nil, err
	}
	s := &Sink{config: config, kafka: kafka}
	if err := s.callWithTimeout(ctx, s.loadCursor); err != nil {
		s.Close()
		return nil, fmt.Errorf("read cursor %q from Kafka topic %q: %w", config.ID, config.CursorTopic, err)
	}
	return s, nil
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
	if s.config.Timeout == 0 {
		return call(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, s.config.Timeout)
	defer cancel()
	return call(ctx)
}

func (s *Sink) loadCursor(ctx context.Context) error {
	topic, admin := s.config.CursorTopic, kadm.NewClient(s.kafka)
	existing, err := admin.ListTopics(ctx, topic)
	if err == nil && !existing.Has(topic) {
		const defaultReplicationFactor = -1
		_, err = admin.CreateTopic(ctx, 1, defaultReplicationFactor, map[string]*string{"cleanup.policy": new("compact")}, topic)
	}
	if err != nil && !errors.Is(err, kerr.TopicAlreadyExists) {
		return err
	}
	// The marker has another key, so that compaction keeps the cursor.
	markerKey, marker := s.config.ID+" start", rand.Text()
	if err := s.kafka.BeginTransaction(); err != nil {
		return err
	}
	if err := s.commitWithRecord(ctx, markerKey, marker); err != nil {
		return err
	}
	if existing, err = admin.ListTopics(ctx, topic); err != nil {
		return err
	} else if count := len(existing[topic].Partitions); count != 1 {
		return fmt.Errorf("the topic has %d partitions, expected 1", count)
	}
	s.kafka.AddConsumeTopics(topic)
	defer s.kafka.PurgeTopicsFromConsuming(topic)
	for {
		fetches := s.kafka.PollFetches(ctx)
		if err := fetches.Err(); err != nil {
			return err
		}
		for record := range fetches.RecordsAll() {
			if string(record.Key) == s.config.ID {
				s.Cursor = string(record.Value)
			} else if string(record.Key) == markerKey && string(record.Value) == marker {
				return nil
			}
		}
	}
}

// commitWithRecord ends the open transaction with a record in the cursor topic.
func (s *Sink) commitWithRecord(ctx context.Context, key, value string) error {
	record := &kgo.Record{Topic: s.config.CursorTopic, Key: []byte(key), Value: []byte(value)}
	if err := s.kafka.ProduceSync(ctx, record).FirstErr(); err != nil {
		return err
	}
	return s.kafka.EndTransaction(ctx, kgo.TryCommit)
}

// CopyEvents produces events, which must start at Cursor, until they end or an error occurs.
func (s *Sink) CopyEvents(ctx context.Context, events iter.Seq2[client.FeedEvent, error]) error {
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
		for _, change := range event.Changes {
			s.kafka.Produce(ctx, &kgo.Record{Topic: s.config.Topic, Key: change.Key, Value: s.config.EncodeChange(event, change)}, open.Promise())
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
	if err := s.kafka.Flush(ctx); err != nil {
		return err
	}
	if err := records.Err(); err != nil {
		return err
	}
	return s.commitWithRecord(ctx, s.config.ID, cursor)
}
