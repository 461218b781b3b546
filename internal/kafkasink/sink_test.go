package kafkasink

import (
	"context"
	"errors"
	"iter"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

var errFeed = errors.New("the feed has failed")

// newEvents yields a cursor for each word that begins with "@", an error for "!", and otherwise a change.
func newEvents(words ...string) iter.Seq2[client.FeedEvent, error] {
	return func(yield func(client.FeedEvent, error) bool) {
		for _, word := range words {
			event, err := client.FeedEvent{Kind: client.FeedTransaction, Changes: []client.Change{{Key: []byte(word)}}}, error(nil)
			if word[0] == '@' {
				event = client.FeedEvent{Kind: client.FeedResolved, Cursor: word}
			} else if word == "!" {
				err = errFeed
			}
			if !yield(event, err) {
				return
			}
		}
	}
}

func TestSuccessorContinuesAfterLastCommittedCursor(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	broker := kfake.MustCluster(kfake.SeedTopics(1, "changes"))
	defer broker.Close()
	connection := kgo.SeedBrokers(broker.ListenAddrs()...)
	openSink := func(expectedCursor string) *Sink {
		sink, err := Open(ctx, Config{
			Connection: []kgo.Opt{connection}, Topic: "changes", CursorTopic: "cursors", Feed: &api.Feed{Name: "all"},
			EncodeChange: func(client.FeedEvent, client.Change) []byte { return nil },
		})
		require.NoError(t, err)
		t.Cleanup(sink.Close)
		require.Equal(t, expectedCursor, sink.Cursor)
		return sink
	}

	crashed := openSink("")
	require.ErrorIs(t, crashed.CopyEvents(ctx, newEvents("@0", "a", "b", "@1", "uncommitted", "!")), errFeed)
	require.NoError(t, crashed.kafka.Flush(ctx))
	fenced := openSink("@1")
	require.NoError(t, fenced.CopyEvents(ctx, newEvents("@1", "c", "@2")))
	refused := openSink("@2")
	require.Error(t, fenced.CopyEvents(ctx, newEvents("fenced", "@3")))
	require.ErrorIs(t, refused.CopyEvents(ctx, newEvents("partial", strings.Repeat("x", DefaultMaxBatchBytes), "@3")), kerr.MessageTooLarge)
	require.NoError(t, openSink("@2").CopyEvents(ctx, newEvents("end", "@3")))

	consumer, err := kgo.NewClient(connection, kgo.ConsumeTopics("changes"), kgo.FetchIsolationLevel(kgo.ReadCommitted()))
	require.NoError(t, err)
	defer consumer.Close()
	var keys string
	for !strings.HasSuffix(keys, "end ") {
		fetches := consumer.PollFetches(ctx)
		require.NoError(t, fetches.Err())
		fetches.EachRecord(func(record *kgo.Record) { keys += string(record.Key) + " " })
	}
	require.Equal(t, "a b c end ", keys)
}
