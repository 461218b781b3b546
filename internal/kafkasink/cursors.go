package kafkasink

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// markerSuffix gives the marker another key than the cursor, so that compaction keeps both.
	markerSuffix = " start"
	// partitionCountHeader is on each cursor, apart from those of format version 4.
	partitionCountHeader = "partition-count"
	// topicIDHeader is there too, unless the brokers have no topic IDs.
	topicIDHeader       = "topic-id"
	maxCursorFetchBytes = 4 << 20
)

func (c *Config) getIDPrefix() string { return fmt.Sprintf("handoffdb/%s/%s/", c.Feed.Name, c.Topic) }

func (c *Config) formatID() string { return fmt.Sprintf("%s%x/%x", c.getIDPrefix(), c.Start, c.End) }

// parseRange returns the keys that the sink with id copies, or nil if that has another feed or topic.
func (c *Config) parseRange(id string) *api.Descriptor {
	bounds, hasPrefix := strings.CutPrefix(id, c.getIDPrefix())
	startText, endText, _ := strings.Cut(bounds, "/")
	start, startErr := hex.DecodeString(startText)
	end, endErr := hex.DecodeString(endText)
	if !hasPrefix || startErr != nil || endErr != nil {
		return nil
	}
	return &api.Descriptor{Start: []byte(cmp.Or(string(start), string(c.Feed.Start))), End: []byte(cmp.Or(string(end), string(c.Feed.End)))}
}

// selectCursor returns the latest cursor of the sink's range, or nil if no key of it has been copied.
func (c *Config) selectCursor(cursorsByID map[string]*kgo.Record) (latest *kgo.Record, err error) {
	own := c.parseRange(c.formatID())
	for id, cursor := range cursorsByID {
		switch other := c.parseRange(id); {
		case own.ContainsRange(other) && other.ContainsRange(own):
			if latest == nil || cursor.Offset > latest.Offset {
				latest = cursor
			}
		case own.Overlaps(other.Start, other.End):
			err = fmt.Errorf("topic %q has the changes of [%q, %q) already, so the range [%q, %q) would repeat some; use the earlier range, or a new topic",
				c.Topic, other.Start, other.End, own.Start, own.End)
		}
	}
	if latest != nil {
		return latest, nil
	}
	return nil, err
}

// isRival reports whether a sink with id has another ID than s, and copies some of the same keys.
func (s *Sink) isRival(id string) bool {
	other := s.config.parseRange(id)
	return id != s.id && other != nil && s.config.parseRange(s.id).Overlaps(other.Start, other.End)
}

// fenceRival aborts the open transaction of the sink with id, and makes its later ones fail.
func (s *Sink) fenceRival(ctx context.Context, id string) error {
	rival, err := kgo.NewClient(append([]kgo.Opt{kgo.TransactionalID(id)}, s.config.Connection...)...)
	if err != nil {
		return err
	}
	defer rival.Close()
	return s.callWithTimeout(ctx, func(ctx context.Context) error {
		_, _, err := rival.ProducerID(ctx)
		return err
	})
}

// readCursors fences the earlier sinks with s.id. It returns the committed cursors of its feed and
// topic, and the rivals that have ever started.
func (s *Sink) readCursors(ctx context.Context) (committedByID map[string]*kgo.Record, rivalIDs []string, err error) {
	marker := &kgo.Record{Key: []byte(s.id + markerSuffix), Value: []byte(rand.Text())}
	if err := s.kafka.BeginTransaction(); err != nil {
		return nil, nil, err
	}
	if err := s.callWithTimeout(ctx, func(ctx context.Context) error { return s.commitWithRecord(ctx, marker) }); err != nil {
		return nil, nil, err
	}
	s.kafka.AddConsumeTopics(s.config.CursorTopic)
	defer s.kafka.PurgeTopicsFromConsuming(s.config.CursorTopic)
	// A read_committed fetch would wait for the open transactions of all other sinks.
	committedByID, uncommittedByProducerID := map[string]*kgo.Record{}, map[int64]*kgo.Record{}
	for {
		var fetches kgo.Fetches
		if err := s.callWithTimeout(ctx, func(ctx context.Context) error {
			fetches = s.kafka.PollFetches(ctx)
			return fetches.Err()
		}); err != nil {
			return nil, nil, err
		}
		for record := range fetches.RecordsAll() {
			switch markerID, isMarker := strings.CutSuffix(string(record.Key), markerSuffix); {
			case record.Offset >= marker.Offset:
				return committedByID, rivalIDs, nil
			case record.Attrs.IsControl():
				var control kmsg.ControlRecordKey
				if err := control.ReadFrom(record.Key); err != nil {
					return nil, nil, fmt.Errorf("control record at offset %d: %w", record.Offset, err)
				}
				if cursor := uncommittedByProducerID[record.ProducerID]; cursor != nil && control.Type == kmsg.ControlRecordKeyTypeCommit {
					storeCursor(committedByID, cursor)
				}
				delete(uncommittedByProducerID, record.ProducerID)
			case isMarker && s.isRival(markerID) && !slices.Contains(rivalIDs, markerID):
				rivalIDs = append(rivalIDs, markerID)
			case s.config.parseRange(string(record.Key)) == nil:
			case record.Attrs.IsTransactional():
				uncommittedByProducerID[record.ProducerID] = record
			default:
				storeCursor(committedByID, record)
			}
		}
	}
}

// storeCursor takes a record without a value as the deletion of the cursor, as compaction does.
func storeCursor(cursorsByID map[string]*kgo.Record, cursor *kgo.Record) {
	if cursorsByID[string(cursor.Key)] = cursor; len(cursor.Value) == 0 {
		delete(cursorsByID, string(cursor.Key))
	}
}

// continueFrom adopts the position of cursor, and the partition count with which the earlier keys were assigned.
func (s *Sink) continueFrom(cursor *kgo.Record) error {
	s.Cursor = string(cursor.Value)
	for _, header := range cursor.Headers {
		if header.Key == topicIDHeader && s.topicID != "" && string(header.Value) != s.topicID {
			return fmt.Errorf("topic %q has been deleted and created again, so it lacks the changes up to the cursor; use a new topic or a new cursor topic", s.config.Topic)
		}
		if header.Key != partitionCountHeader {
			continue
		}
		count, err := strconv.Atoi(string(header.Value))
		if err != nil || count < 1 || count > s.partitionCount {
			return fmt.Errorf("the cursor is for %.20q partitions, but topic %q has %d; use a new topic", header.Value, s.config.Topic, s.partitionCount)
		}
		s.partitionCount = count
	}
	return nil
}

func (s *Sink) newCursorRecord(cursor string) *kgo.Record {
	headers := []kgo.RecordHeader{{Key: partitionCountHeader, Value: []byte(strconv.Itoa(s.partitionCount))}}
	if s.topicID != "" {
		headers = append(headers, kgo.RecordHeader{Key: topicIDHeader, Value: []byte(s.topicID)})
	}
	return &kgo.Record{Key: []byte(s.id), Value: []byte(cursor), Headers: headers}
}
