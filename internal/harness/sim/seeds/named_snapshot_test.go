package seeds

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestNamedSnapshotSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runNamedSnapshotSeed, *sim.SeedCount, []string{
		"named_snapshots_with_cut", "named_snapshots_at_time", "named_snapshots_refused", "step_split_entry", "takeovers_planned", "takeovers_unplanned",
	})
}

var plantedNamedSnapshotBugs = []plantedBug{
	{"a named pin behind the clock", "storage/named_pins.go", []replacement{{" && h.hasVersionsOf(snapshot)", ""}}},
	{"a trim that ignores named pins", "storage/named_pins.go", []replacement{{"return min(h.state.Pins[0].Timestamp, h.getLowestNamedTimestamp())", "return h.state.Pins[0].Timestamp"}}},
	{"named pins from an older catalog", "storage/named_pins.go", []replacement{{"catalog.Version <= h.state.NamedPins.GetVersion()", "false"}}},
	{"a named pin without undo records", "storage/history.go", []replacement{{" || h.state.Clock > h.getLowestNamedTimestamp()", ""}}},
	{"a follower read before the last outcome", "storage/named_pins.go", []replacement{{"p.GetResolvedTimestamp() >= read.Timestamp", "p.State.Clock >= read.Timestamp"}}},
	{"a child without named pins", "storage/apply.go", []replacement{{"state.NamedPins = p.State.NamedPins", ""}}},
}

// namedSnapshotRun compares named snapshots with a feed, which has each commit at its returned timestamp.
type namedSnapshotRun struct {
	*feedRun
	host  *sim.Host
	store *client.Client
	// rowsByTimestamp holds the first scan at each timestamp, and keptNames the snapshots that are not deleted.
	rowsByTimestamp map[int64][]client.Row
	keptNames       []string
}

func runNamedSnapshotSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScenario(seed, trace, func(c *sim.Cluster) {
		r := &namedSnapshotRun{feedRun: startFeedRun(c), host: c.AddHost(), rowsByTimestamp: map[int64][]client.Row{}}
		r.runTask(r.host, "create a feed", func() error {
			r.store = r.host.ConnectClient(r.GetClientConfig())
			_, err := r.store.CreateFeed(r.host.Ctx, client.FeedConfig{Name: "all"})
			return err
		})
		r.EndTime = math.MaxInt64
		var tasks []*sim.Future
		for index := range 3 {
			tasks = append(tasks, r.host.StartTask(func() error { return r.createSnapshots(index) }), r.host.StartTask(func() error { return r.runTransfers(r.host, r.store) }))
		}
		r.RunWorkloadUnderFaults()
		for _, task := range tasks {
			r.RequireSuccess("use named snapshots", r.WaitForTask("the snapshots and transfers", task))
		}
		r.runTask(r.host, "compare the snapshots with the feed", r.compareWithFeed)
		r.CheckResults()
	})
}

func (r *namedSnapshotRun) createSnapshots(workerIndex int) error {
	for index := 0; index < 8 && r.Now < r.EndTime; index++ {
		if err := r.host.Sleep(r.host.Ctx, r.DrawDuration(0, 500*time.Millisecond)); err != nil {
			return err
		}
		config, counter := client.NamedSnapshotConfig{Name: fmt.Sprintf("snapshot-%d-%d", workerIndex, index)}, "named_snapshots_with_cut"
		if r.DrawBool(0.7) {
			config.At, counter = time.Unix(0, r.host.GetWallTime()).Add(r.DrawDuration(-400*time.Millisecond, time.Second)), "named_snapshots_at_time"
		}
		_, err := r.store.CreateNamedSnapshot(r.host.Ctx, config)
		// A fault can refuse or end the ordinary snapshot that makes the cut.
		if errors.Is(err, client.ErrSnapshotTimePassed) || config.At.IsZero() && (errors.Is(err, client.ErrSnapshotExpired) || errors.As(err, new(*client.OverloadedError))) {
			r.Counters["named_snapshots_refused"]++
			continue
		}
		if r.Counters[counter]++; err == nil {
			err = r.scanSnapshot(config.Name)
		}
		if err == nil && r.DrawBool(0.5) {
			r.keptNames = append(r.keptNames, config.Name)
		} else if err == nil {
			err = r.store.DeleteNamedSnapshot(r.host.Ctx, config.Name)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", config.Name, err)
		}
	}
	return nil
}

// scanSnapshot records the rows of a snapshot, or compares them with the recorded ones.
func (r *namedSnapshotRun) scanSnapshot(name string) error {
	var options []client.TxnOption
	if r.DrawBool(0.5) {
		options = append(options, client.WithFollowerReads())
	}
	snapshot, err := r.store.OpenNamedSnapshot(r.host.Ctx, name, nil, nil, options...)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	var rows []client.Row
	for row, err := range snapshot.Scan(r.host.Ctx, nil, nil) {
		if err != nil {
			return err
		}
		rows = append(rows, row)
	}
	if expected, isRecorded := r.rowsByTimestamp[snapshot.GetTimestamp()]; isRecorded && fmt.Sprintf("%q", rows) != fmt.Sprintf("%q", expected) {
		return fmt.Errorf("%s has the rows %q, expected %q", name, rows, expected)
	}
	r.rowsByTimestamp[snapshot.GetTimestamp()] = rows
	return nil
}

func (r *namedSnapshotRun) compareWithFeed() error {
	for _, name := range r.keptNames {
		if err := r.scanSnapshot(name); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	feeds, err := r.store.ListFeeds(r.host.Ctx)
	if err != nil {
		return err
	}
	consumer := &feedConsumer{name: "all"}
	for _, timestamp := range slices.Sorted(maps.Keys(r.rowsByTimestamp)) {
		if timestamp > feeds[0].StartTimestamp {
			if err := r.readFeed(r.host, r.store, consumer, timestamp); err != nil {
				return err
			}
		}
		if err := consumer.CompareRows(func(yield func(client.Row, error) bool) {
			_ = slices.ContainsFunc(r.rowsByTimestamp[timestamp], func(row client.Row) bool { return !yield(row, nil) })
		}); err != nil {
			return fmt.Errorf("snapshot at %d: %w", timestamp, err)
		}
	}
	for id, timestamp := range r.deliveredTimestamps {
		if returned, isAcknowledged := r.commitTimestamps[id]; isAcknowledged && returned != timestamp {
			return fmt.Errorf("transfer %s committed at %d, but the snapshots have it from %d", id, returned, timestamp)
		}
	}
	return nil
}
