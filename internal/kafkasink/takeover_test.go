package kafkasink

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

// fixture has three brokers, and the topics "changes" and "other" with two partitions each.
type fixture struct {
	t      *testing.T
	ctx    context.Context
	broker *kfake.Cluster
	admin  *kadm.Client
	config Config
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	t.Cleanup(cancel)
	f := &fixture{t: t, ctx: ctx, broker: kfake.MustCluster(kfake.NumBrokers(3))}
	t.Cleanup(f.broker.Close)
	f.config = Config{
		Connection: []kgo.Opt{kgo.SeedBrokers(f.broker.ListenAddrs()...)}, Topic: "changes", CursorTopic: "cursors",
		Feed:         &api.Feed{Name: "accounts", Start: []byte("a"), End: []byte("z")},
		EncodeChange: func(client.FeedEvent, client.Change) []byte { return nil },
	}
	f.admin = kadm.NewClient(f.newClient())
	f.createTopic("changes", 2, 2, "delete")
	f.createTopic("other", 2, 2, "delete")
	return f
}

func (f *fixture) newClient(options ...kgo.Opt) *kgo.Client {
	kafka, err := kgo.NewClient(append(options, f.config.Connection...)...)
	require.NoError(f.t, err)
	f.t.Cleanup(kafka.Close)
	return kafka
}

func (f *fixture) createTopic(name string, partitionCount int32, replicaCount int16, cleanupPolicy string) {
	_, err := f.admin.CreateTopic(f.ctx, partitionCount, replicaCount, map[string]*string{"cleanup.policy": &cleanupPolicy}, name)
	require.NoError(f.t, err)
}

func (f *fixture) openSink(expectedCursor string) *Sink {
	sink, err := Open(f.ctx, f.config)
	require.NoError(f.t, err)
	f.t.Cleanup(sink.Close)
	require.Equal(f.t, expectedCursor, sink.Cursor)
	return sink
}

func (f *fixture) requireRefusal(expected string) {
	_, err := Open(f.ctx, f.config)
	require.ErrorContains(f.t, err, expected)
}

// beginReleasedCursor writes a cursor as the sink of format version 4 does, and leaves its transaction open.
func (f *fixture) beginReleasedCursor(id, cursor string) *kgo.Client {
	kafka := f.newClient(kgo.TransactionalID(id), kgo.TransactionTimeout(transactionTimeout))
	require.NoError(f.t, kafka.BeginTransaction())
	require.NoError(f.t, kafka.ProduceSync(f.ctx, &kgo.Record{Topic: "cursors", Key: []byte(id), Value: []byte(cursor)}).FirstErr())
	return kafka
}

func TestEqualRangesShareOneCursor(t *testing.T) {
	f := newFixture(t)
	first := f.openSink("")
	require.NoError(t, first.CopyEvents(f.ctx, newEvents("a", "@1")))
	f.config.Start, f.config.End = []byte("a"), []byte("z")
	f.openSink("@1")
	require.Error(t, first.CopyEvents(f.ctx, newEvents("fenced", "@2")))
}

func TestSinkTakesOverFromReleaseWithExplicitBounds(t *testing.T) {
	f := newFixture(t)
	f.createTopic("cursors", 1, 2, "compact")
	const id = "handoffdb/accounts/changes/61/7a"
	require.NoError(t, f.beginReleasedCursor(id, "@1").EndTransaction(f.ctx, kgo.TryCommit))
	running := f.beginReleasedCursor(id, "@uncommitted")
	require.NoError(t, f.openSink("@1").CopyEvents(f.ctx, newEvents("a", "@2")))
	require.Error(t, running.EndTransaction(f.ctx, kgo.TryCommit))
	f.openSink("@2")
}

func TestRangeThatOverlapsAnotherCursorIsRefused(t *testing.T) {
	f := newFixture(t)
	f.config.End = []byte("m")
	require.NoError(t, f.openSink("").CopyEvents(f.ctx, newEvents("a", "@1")))
	f.config.End = nil
	f.requireRefusal(`has the changes of ["a", "m")`)
	f.config.Start = []byte("m")
	f.openSink("")
	f.config.Start, f.config.End = nil, []byte("m")
	f.openSink("@1")
}

func TestCursorTopicThatCanLoseCursorsIsRefused(t *testing.T) {
	f := newFixture(t)
	for index, policy := range []string{"delete", "compact,delete"} {
		f.config.CursorTopic = fmt.Sprint("expiring-", index)
		f.createTopic(f.config.CursorTopic, 1, 2, policy)
		f.requireRefusal(fmt.Sprintf("cleanup.policy is %q", policy))
	}
	f.config.CursorTopic = "unreplicated"
	f.createTopic("unreplicated", 1, 1, "compact")
	f.requireRefusal("replication factor is 1")

	f.config.CursorTopic = "created"
	f.openSink("")
	topics, err := f.admin.ListTopics(f.ctx, "created")
	require.NoError(t, err)
	require.Equal(t, 2, topics["created"].Partitions.NumReplicas())
}

func TestKeysKeepTheirPartitionsInGrownTopic(t *testing.T) {
	f := newFixture(t)
	keys := strings.Fields("a b c d e f g h i j k l m n o p")
	// The release has used the library's default partitioner.
	released := f.newClient()
	for _, key := range keys {
		require.NoError(t, released.ProduceSync(f.ctx, &kgo.Record{Topic: "changes", Key: []byte(key)}).FirstErr())
	}
	require.NoError(t, f.openSink("").CopyEvents(f.ctx, newEvents(append(keys, "@1")...)))
	_, err := f.admin.UpdatePartitions(f.ctx, 3, "changes")
	require.NoError(t, err)
	require.NoError(t, f.openSink("@1").CopyEvents(f.ctx, newEvents(append(keys, "@2")...)))

	consumer, partitionsByKey := f.newClient(kgo.ConsumeTopics("changes")), map[string][]int32{}
	for count := 0; count < 3*len(keys); {
		fetches := consumer.PollFetches(f.ctx)
		require.NoError(t, fetches.Err())
		for record := range fetches.RecordsAll() {
			partitionsByKey[string(record.Key)], count = append(partitionsByKey[string(record.Key)], record.Partition), count+1
		}
	}
	for key, partitions := range partitionsByKey {
		require.Equal(t, []int32{partitions[0], partitions[0], partitions[0]}, partitions, "key %q", key)
	}
}

func TestOpenTransactionOfAnotherSinkDelaysNoStart(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.openSink("").CopyEvents(f.ctx, newEvents("a", "@1")))
	f.beginReleasedCursor("handoffdb/accounts/other//", "@other")
	f.openSink("@1")
}

func TestTimeoutAppliesToEachFetchOfCursors(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.openSink("").CopyEvents(f.ctx, newEvents("a", "@1")))
	const fetchCount, fetchDuration = 8, 500 * time.Millisecond
	filler := f.newClient(kgo.ProducerBatchCompression(kgo.NoCompression()))
	for range fetchCount * maxCursorFetchBytes >> 19 {
		require.NoError(t, filler.ProduceSync(f.ctx, &kgo.Record{Topic: "cursors", Key: []byte("filler"), Value: make([]byte, 1<<19)}).FirstErr())
	}
	f.broker.ControlKey(kmsg.Fetch.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) {
		f.broker.KeepControl()
		time.Sleep(fetchDuration)
		return nil, nil, false
	})
	f.config.Timeout = (fetchCount - 1) * fetchDuration
	f.openSink("@1")
}

func TestTimeoutEndsWaitForFullBuffer(t *testing.T) {
	f := newFixture(t)
	sink := f.openSink("")
	sink.config.Timeout = time.Second
	f.broker.Close()
	err := sink.CopyEvents(f.ctx, newEvents(append(strings.Fields(strings.Repeat("a ", 60_000)), "@1")...))
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.NoError(t, f.ctx.Err(), "only the caller's context ended the wait")
}

func TestSinkFencesReleaseBeforeItsFirstCursor(t *testing.T) {
	f := newFixture(t)
	f.createTopic("cursors", 1, 2, "compact")
	running := f.beginReleasedCursor("handoffdb/accounts/changes/61/7a", "@uncommitted")
	f.config.Start, f.config.End = []byte("a"), []byte("z")
	f.openSink("")
	require.Error(t, running.EndTransaction(f.ctx, kgo.TryCommit))
}

func TestTimeoutEndsWaitForSentCursor(t *testing.T) {
	f := newFixture(t)
	sink := f.openSink("")
	sink.config.Timeout = time.Second
	f.broker.ControlKey(kmsg.Produce.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) {
		go f.broker.Close()
		return nil, io.EOF, true
	})
	ended := make(chan error, 1)
	go func() { ended <- sink.CopyEvents(f.ctx, newEvents("@1")) }()
	select {
	case err := <-ended:
		require.ErrorIs(t, err, context.DeadlineExceeded)
	case <-f.ctx.Done():
		t.Fatal("CopyEvents has not returned")
	}
}

func TestOnlyOneOfTwoNewOverlappingSinksCommits(t *testing.T) {
	for _, start := range []string{"a", "c"} {
		t.Run(start, func(t *testing.T) {
			f := newFixture(t)
			first := f.openSink("")
			f.config.Start = []byte(start)
			require.NoError(t, f.openSink("").CopyEvents(f.ctx, newEvents("c", "@1")))
			require.Error(t, first.CopyEvents(f.ctx, newEvents("c", "@1")))
		})
	}
}

func TestNewSinkHasIDOfRelease(t *testing.T) {
	f := newFixture(t)
	f.config.Start, f.config.End = []byte("a"), []byte("m")
	require.Equal(t, "handoffdb/accounts/changes/61/6d", f.openSink("").id)
}

func TestSinkFindsCursorThatRivalCommitsBeforeItsFence(t *testing.T) {
	f := newFixture(t)
	first := f.openSink("")
	f.broker.ControlKey(kmsg.InitProducerID.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		if *request.(*kmsg.InitProducerIDRequest).TransactionalID == first.id && first.Cursor == "" {
			f.broker.DropControl()
			f.broker.SleepControl(func() { assert.NoError(t, first.CopyEvents(f.ctx, newEvents("a", "@1"))) })
		}
		return nil, nil, false
	})
	f.config.Start = []byte("a")
	f.openSink("@1")
}
