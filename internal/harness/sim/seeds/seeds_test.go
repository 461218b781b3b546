package seeds

import (
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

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
	for _, observed := range sim.AllSteps {
		names = append(names, "fault_at_"+string(observed))
	}
	return names
}

func TestSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, sim.RunSeed, *sim.SeedCount, listRarePaths())
}

// runSeeds runs count seeds of a scenario. The fixed subset must increase rarePaths.
func runSeeds(t *testing.T, run func(uint64, io.Writer) sim.Result, count uint64, rarePaths []string) {
	var (
		group        errgroup.Group
		mutex        sync.Mutex
		totals       = map[string]uint64{}
		failureCount int
	)
	group.SetLimit(runtime.GOMAXPROCS(0))
	if *sim.IsTracing {
		group.SetLimit(1)
	}
	for seed, isStopped := *sim.FirstSeed, false; seed < *sim.FirstSeed+count && !isStopped; seed++ {
		group.Go(func() error {
			actual := run(seed, sim.GetTraceWriter())
			mutex.Lock()
			defer mutex.Unlock()
			totals["seeds"]++
			for name, count := range actual.Counters {
				totals[name] += count
			}
			if actual.Failure != nil {
				failureCount++
				t.Errorf("seed %d failed %v", seed, actual.Failure)
			}
			return nil
		})
		mutex.Lock()
		isStopped = failureCount >= *sim.MaxFailureCount
		mutex.Unlock()
	}
	_ = group.Wait() // No task returns an error.
	t.Logf("totals:\n%s", formatCounters(totals))
	if t.Failed() || *sim.FirstSeed != 1 || *sim.SeedCount < sim.DefaultSeedCount {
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
	t.Parallel()
	seedsByHash := map[uint32]uint64{}
	for seed := *sim.FirstSeed; seed < *sim.FirstSeed+max(*sim.SeedCount/20, 1); seed++ {
		// Only one run is traced, which shows that tracing has no effect.
		expected, actual := sim.RunSeed(seed, nil), sim.RunSeed(seed, io.Discard)
		if actual.TraceHash != expected.TraceHash || !maps.Equal(actual.Counters, expected.Counters) {
			t.Errorf("seed %d has trace hash %08x, then %08x; expected equal hashes and counters", seed, expected.TraceHash, actual.TraceHash)
		}
		if other, found := seedsByHash[actual.TraceHash]; found {
			t.Errorf("seeds %d and %d have the same trace hash, expected it to depend on the run", other, seed)
		}
		seedsByHash[actual.TraceHash] = seed
	}
}
