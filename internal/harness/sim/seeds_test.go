package sim

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
)

// defaultSeedCount is the size of the fixed subset, which reaches every rare path.
const defaultSeedCount = 300

var (
	firstSeed       = flag.Uint64("sim.first-seed", 1, "first seed of TestSeeds")
	seedCount       = flag.Uint64("sim.seed-count", getDefaultSeedCount(), "number of seeds of TestSeeds")
	maxFailureCount = flag.Int("sim.max-failures", 10, "number of failed seeds that ends TestSeeds")
	isTracing       = flag.Bool("sim.trace", false, "print the trace of each run, one run at a time")
)

// getDefaultSeedCount keeps the package within the timeout of go test on fewer than six cores.
func getDefaultSeedCount() uint64 {
	return min(defaultSeedCount, defaultSeedCount/5*uint64(max(runtime.GOMAXPROCS(0)-1, 1)))
}

// listRarePaths returns the counters that the fixed subset must increase.
func listRarePaths() []string {
	names := strings.Fields(`
		aborts_condition aborts_conflict aborts_context_lost aborts_settled aborts_timeout
		checkpoints contexts_handed_off contexts_lost contexts_rebuilt disk_rollbacks_detected
		busy_key_refusals duplicate_commits early_lock_releases learners_promoted lock_escalations log_records_truncated outcome_purges
		messages_with_lagging_voter
		promotions read_only_commits replicas_removed requests_shed resolved_aborts resolved_commits
		retained_log_discarded_bytes retained_log_read_bytes
		snapshot_reads snapshots_completed_by_former_leader snapshots_installed spills splits switches_abandoned switches_timed_out
		switch_copy_microseconds takeovers_planned takeovers_unplanned undo_trims voters_demoted votes_withheld
		completed_drain completed_repeated_switch completed_replica_move completed_split completed_switch
		expired_unknown_outcomes history_unknown_outcomes seeds_with_only_planned_switches
		fault_client_cut fault_clock_jump fault_clock_skew fault_connection_reset fault_double_switch
		fault_full_disk fault_kill fault_loss_of_all_nodes fault_message_delay fault_message_duplication
		fault_message_loss fault_message_reordering fault_one_way_cut fault_pause fault_power_loss
		fault_rolled_back_disk fault_slow_disk fault_stalled_disk fault_two_way_cut
		fault_unsynced_record_loss fault_vanished_client fault_wiped_disk`)
	for _, observed := range allSteps {
		names = append(names, "fault_at_"+string(observed))
	}
	return names
}

func getTraceWriter() io.Writer {
	if *isTracing {
		return os.Stdout
	}
	return nil
}

func TestSeeds(t *testing.T) { runSeeds(t, runSeed, *seedCount, listRarePaths()) }

// runSeeds runs count seeds of a scenario. The fixed subset must increase rarePaths.
func runSeeds(t *testing.T, run func(uint64, io.Writer) result, count uint64, rarePaths []string) {
	// A run allocates much and retains little, so collecting less often is faster.
	defer debug.SetGCPercent(debug.SetGCPercent(1000))
	var (
		group        errgroup.Group
		mutex        sync.Mutex
		totals       = map[string]uint64{}
		failureCount int
	)
	group.SetLimit(runtime.GOMAXPROCS(0))
	if *isTracing {
		group.SetLimit(1)
	}
	for seed, isStopped := *firstSeed, false; seed < *firstSeed+count && !isStopped; seed++ {
		group.Go(func() error {
			actual := run(seed, getTraceWriter())
			mutex.Lock()
			defer mutex.Unlock()
			totals["seeds"]++
			for name, count := range actual.counters {
				totals[name] += count
			}
			if actual.failure != nil {
				failureCount++
				t.Errorf("seed %d failed %v", seed, actual.failure)
			}
			return nil
		})
		mutex.Lock()
		isStopped = failureCount >= *maxFailureCount
		mutex.Unlock()
	}
	_ = group.Wait() // No task returns an error.
	t.Logf("totals:\n%s", formatCounters(totals))
	if t.Failed() || *firstSeed != 1 || *seedCount < defaultSeedCount {
		return
	}
	for _, name := range rarePaths {
		if totals[name] == 0 {
			t.Errorf("counter %s is 0 after %d seeds, expected the path to be reached", name, count)
		}
	}
}

func formatCounters(counters map[string]uint64) string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(counters)) {
		fmt.Fprintf(&text, "%12d %s\n", counters[name], name)
	}
	return text.String()
}

func TestSeedReplaysExactly(t *testing.T) {
	seedsByHash := map[uint32]uint64{}
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/20, 1); seed++ {
		// Only one run is traced, which shows that tracing has no effect.
		expected, actual := runSeed(seed, nil), runSeed(seed, io.Discard)
		if actual.traceHash != expected.traceHash || !maps.Equal(actual.counters, expected.counters) {
			t.Errorf("seed %d has trace hash %08x, then %08x; expected equal hashes and counters", seed, expected.traceHash, actual.traceHash)
		}
		if other, found := seedsByHash[actual.traceHash]; found {
			t.Errorf("seeds %d and %d have the same trace hash, expected it to depend on the run", other, seed)
		}
		seedsByHash[actual.traceHash] = seed
	}
}
