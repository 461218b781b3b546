package seeds

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/feedcheck"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestFeedSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runFeedSeed, *sim.SeedCount, []string{
		"feed_transactions", "feed_partial_events", "step_spill_entry", "step_split_entry", "step_snapshot_chunk", "takeovers_planned", "takeovers_unplanned",
	})
}

var plantedFeedBugs = []plantedBug{
	{"a resolved timestamp above a prepare record", "storage/change_log.go", []replacement{{"timestamp := p.Clock.GetClosedTimestamp()", "timestamp := p.State.Clock"}}},
	{"a resolved timestamp above committed intents", "storage/change_log.go", []replacement{{"timestamp = min(timestamp, owner.CommitTimestamp-1)", ""}}},
	{"an overwritten intent without a change", "storage/change_log.go", []replacement{{"p.logIntent(owner, intent)", ""}}},
	{"overlapping blocks of changes", "storage/changelog/log.go", []replacement{{" && l.unsaved[index+1].Timestamp <= resolvedTimestamp", ""}}},
	{"a child that hides its parent's changes", "storage/changelog/read.go", []replacement{{"timestamp <= state.ParentTimestamp", "false"}}},
	{"a parent that resolves its child's keys", "storage/changelog/read.go", []replacement{{"timestamp = split.Timestamp", "timestamp = endPosition.Timestamp"}}},
	{"a page that repeats changes", "storage/changelog/read.go", []replacement{{"position.Compare(w.start) < 0", "position.Timestamp < w.start.Timestamp-1"}}},
	{"a page that omits committed intents", "storage/changelog/read.go", []replacement{{"w.addIntents(source)", ""}}},
	{"a page that repeats delivered intents", "storage/changelog/read.go", []replacement{{"bytes.Compare(change.Key, resumeKey) < 0", "bytes.Compare(change.Key, nil) < 0"}}},
}

var writtenAccounts = [][]byte{[]byte("a/written"), []byte("z/written")}

// feedRun adds transfers, whose balances sum to 0, and readers of a feed to a random run.
type feedRun struct {
	*sim.RandomRun
	accounts [][]byte
	// commitTimestamps holds the acknowledged transfers, and deliveredTimestamps the transactions of the feed.
	commitTimestamps, deliveredTimestamps map[client.TransactionID]int64
}

type feedConsumer struct {
	feedcheck.Mirror
	name    string
	options client.FeedOptions
	// changeCount counts the changes that the consumer has received.
	changeCount int
}

// With minBufferBytes, each range of a split partition needs one round trip for each change of its parent.
const minBufferBytes, maxChangeDuration = 500, 200 * time.Millisecond

func runFeedSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScenario(seed, trace, func(c *sim.Cluster) { startFeedRun(c).runFeeds() })
}

func startFeedRun(c *sim.Cluster) *feedRun {
	r := &feedRun{
		RandomRun:        &sim.RandomRun{Injector: &sim.Injector{Cluster: c}, StressesMembership: c.DrawBool(0.4)},
		commitTimestamps: map[client.TransactionID]int64{}, deliveredTimestamps: map[client.TransactionID]int64{},
	}
	r.DrawWorkload()
	r.StartNodes(r.DrawClusterConfig())
	r.ConnectClients()
	for index := range 6 {
		r.accounts = append(r.accounts, fmt.Appendf(nil, "%s/%d", []string{"a", "z"}[index%2], index))
		r.Operator.SplitKeys = append(r.Operator.SplitKeys, r.accounts[index])
	}
	return r
}

func (r *feedRun) runTask(h *sim.Host, name string, task func() error) {
	r.RequireSuccess(name, r.WaitForTask(name, h.StartTask(task)))
}

func (r *feedRun) runFeeds() {
	h, middleKey := r.AddHost(), sim.DrawElement(r.Scheduler, r.Operator.SplitKeys...)
	var store *client.Client
	r.runTask(h, "create a feed", func() error {
		store = h.ConnectClient(r.GetClientConfig())
		_, err := store.CreateFeed(h.Ctx, client.FeedConfig{Name: "early", End: sim.DrawElement(r.Scheduler, nil, nil, middleKey)})
		return err
	})
	// The feed "late" is created under the faults, by three readers at once.
	consumers := []*feedConsumer{
		{name: "early"},
		{name: "late", options: client.FeedOptions{HasInitialScan: true}},
		{name: "late", options: client.FeedOptions{HasInitialScan: true, End: middleKey}},
		{name: "late", options: client.FeedOptions{HasInitialScan: true, Start: middleKey}},
	}
	r.runTask(h, "list the feeds", func() error {
		feeds, err := store.ListFeeds(h.Ctx)
		consumers[0].options.End = feeds[0].End
		return err
	})
	r.EndTime = math.MaxInt64
	var tasks []*sim.Future
	for _, consumer := range consumers {
		consumer.options.BufferBytes = sim.DrawElement(r.Scheduler, minBufferBytes, 2000, 20000, 0)
		tasks = append(tasks, h.StartTask(func() error { return r.followFeed(h, store, consumer) }), h.StartTask(func() error { return r.runTransfers(h, store) }))
	}
	r.RunWorkloadUnderFaults()
	for _, task := range tasks {
		r.RequireSuccess("follow a feed", r.WaitForTask("the readers and transfers", task))
	}
	for _, consumer := range consumers {
		r.readRemainder(h, store, consumer)
		r.Counters["feed_transactions"] += uint64(consumer.TransactionCount)
	}
	for id, timestamp := range r.commitTimestamps {
		delivered, isDelivered := r.deliveredTimestamps[id]
		r.Require(delivered == timestamp || !isDelivered && len(consumers[0].options.End) > 0, "transfer %s committed at %d, but the feed has it at %d", id, timestamp, delivered)
	}
	r.runTask(h, "delete a feed", func() error { return store.DeleteFeed(h.Ctx, "late") })
	r.CheckResults()
}

// readRemainder extends the liveness timeout by the time that the smallest buffer needs for the received changes.
func (r *feedRun) readRemainder(h *sim.Host, store *client.Client, consumer *feedConsumer) {
	task := h.StartTask(func() error { return r.compareWithSnapshot(h, store, consumer) })
	for startTime, initialCount := r.Now, consumer.changeCount; !task.IsDone; r.SleepFor(sim.PollInterval) {
		timeout, count := sim.LivenessTimeout, consumer.changeCount-initialCount
		if consumer.options.BufferBytes == minBufferBytes {
			timeout += time.Duration(count) * maxChangeDuration
		}
		r.Require(r.Now-startTime < timeout, "liveness: expected within %v that the rest of a feed is read, but %d changes have not ended it", timeout, count)
	}
	r.RequireSuccess("read the rest of a feed", task.Err)
}

func (r *feedRun) runTransfers(h *sim.Host, store *client.Client) (err error) {
	for err == nil && r.Now < r.EndTime {
		txn, amount := store.Begin(), int64(r.DrawInt(1, 60))
		payer, payee := sim.DrawElement(r.Scheduler, r.accounts...), sim.DrawElement(r.Scheduler, r.accounts...)
		ctx := h.NewTimeoutContext(time.Second)
		if r.DrawBool(0.3) {
			r.writeTransfer(ctx, txn, amount)
		}
		if txn.Commit(ctx, client.AddWithFloor(payer, -amount, -100), client.Add(payee, amount)) == nil {
			r.commitTimestamps[txn.ID()] = txn.GetCommitTimestamp()
		}
		err = h.Sleep(h.Ctx, r.DrawDuration(0, 200*time.Millisecond))
	}
	return err
}

// writeTransfer moves amount between two further accounts by puts, which may become intents. The rows before
// them delay their resolution, so that the next transfer can overwrite them. An error ends txn.
func (r *feedRun) writeTransfer(ctx context.Context, txn *client.Txn, amount int64) {
	values, _ := txn.GetManyForUpdate(ctx, writtenAccounts...)
	for index, value := range values {
		balance, _, _ := api.ParseInteger(value.Value)
		_ = txn.Put(ctx, writtenAccounts[index], api.FormatInteger(balance+amount, nil))
		for rowIndex := range 5 {
			_ = txn.Put(ctx, fmt.Appendf(nil, "%c/row/%d", writtenAccounts[index][0], rowIndex), make([]byte, 50))
		}
		amount = -amount
	}
	if r.DrawBool(0.5) {
		_ = txn.Flush(ctx)
	}
}

func (r *feedRun) followFeed(h *sim.Host, store *client.Client, consumer *feedConsumer) error {
	err := h.Sleep(h.Ctx, r.DrawDuration(0, 2*time.Second))
	if err == nil && consumer.options.HasInitialScan {
		_, err = store.CreateFeed(h.Ctx, client.FeedConfig{Name: consumer.name})
	}
	for err == nil && (r.Now < r.EndTime || consumer.Cursor == "") {
		if consumer.Cursor != "" && r.DrawBool(0.2) {
			err = r.compareWithSnapshot(h, store, consumer)
		} else {
			err = r.readFeed(h, store, consumer, 0)
		}
		// A fault can refuse or end a snapshot.
		if errors.Is(err, client.ErrSnapshotExpired) || errors.As(err, new(*client.OverloadedError)) {
			err = nil
		}
	}
	return err
}

// readFeed reads up to the timestamp until or, if that is 0, stops after a random event.
func (r *feedRun) readFeed(h *sim.Host, store *client.Client, consumer *feedConsumer, until int64) error {
	consumer.DiscardPending()
	options := consumer.options
	options.Cursor, options.Until = consumer.Cursor, until
	changedKeys := map[string]bool{}
	for event, err := range store.ReadFeed(h.Ctx, consumer.name, options) {
		if err != nil {
			return err
		}
		if err := consumer.AddEvent(event); err != nil {
			return err
		}
		consumer.changeCount += len(event.Changes)
		if event.Kind == client.FeedTransaction {
			r.deliveredTimestamps[event.TransactionID] = event.Timestamp
			for _, change := range event.Changes {
				if changedKeys[string(change.Key)] {
					return fmt.Errorf("transaction %s changes key %q twice", event.TransactionID, change.Key)
				}
				changedKeys[string(change.Key)] = true
			}
		}
		if event.IsPartial {
			r.Counters["feed_partial_events"]++
		} else {
			clear(changedKeys)
		}
		var sum int64
		for _, account := range slices.Concat(r.accounts, writtenAccounts) {
			balance, _, _ := api.ParseInteger([]byte(consumer.Rows[string(account)]))
			sum += balance
		}
		if sum != 0 && len(options.Start)+len(options.End) == 0 {
			return fmt.Errorf("the balances sum to %d at %d, expected 0", sum, consumer.ResolvedTimestamp)
		}
		if until == 0 && (r.DrawBool(0.02) || r.Now >= r.EndTime && consumer.Cursor != "") {
			break
		}
	}
	return nil
}

func (r *feedRun) compareWithSnapshot(h *sim.Host, store *client.Client, consumer *feedConsumer) error {
	snapshot, err := store.OpenSnapshot(h.Ctx, consumer.options.Start, consumer.options.End)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	if err := r.readFeed(h, store, consumer, snapshot.GetTimestamp()); err != nil {
		return err
	}
	return consumer.CompareRows(snapshot.Scan(h.Ctx, consumer.options.Start, consumer.options.End))
}
