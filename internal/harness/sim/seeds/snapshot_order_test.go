package seeds

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

var plantedCutBugs = []plantedBug{
	{"a snapshot without a cut", "txn/snapshot/pin.go", []replacement{{"if bounds == nil {", "if true {"}}},
	{"a cut that holds no commit", "txn/cut/barrier.go", []replacement{{"if len(s.barriers.active) > 0 {\n\t\treturn false\n\t}\n\ts.barriers.admittedCount++", ""}}},
}

// commitChain holds the keys of commits that each began after the previous one was acknowledged.
type commitChain struct{ keys [][]byte }

// runSnapshotOrderSeed requires each snapshot to hold a prefix of each chain, under skewed clocks.
func runSnapshotOrderSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScenario(seed, trace, func(c *sim.Cluster) {
		r := &sim.RandomRun{Injector: &sim.Injector{Cluster: c}, HasOnlyPlannedSwitches: c.DrawBool(0.3)}
		r.DrawWorkload()
		// With one client, no fault removes it.
		r.WorkloadConfig.WorkerCount = 1
		r.StartNodes(r.DrawClusterConfig())
		r.ConnectClients()
		r.WorkloadConfig.WorkerCount = 0
		maxSkew := sim.DrawElement(r.Scheduler, 20*time.Millisecond, time.Second, time.Hour)
		for _, m := range r.Machines {
			m.ClockOffset = r.DrawDuration(0, maxSkew)
		}
		chains := []*commitChain{{}, {}}
		var workers []*sim.Future
		for index, chain := range chains {
			workers = append(workers,
				r.WorkloadHosts[0].StartTask(func() error { return extendChain(r, chain, index) }),
				r.WorkloadHosts[0].StartTask(func() error { return checkChainsRepeatedly(r, chains) }))
		}
		r.RunWorkloadUnderFaults()
		for _, worker := range workers {
			r.RequireSuccess("run a worker", r.WaitForTask("a worker", worker))
		}
		r.RequireSuccess("scan after the faults", r.WaitForTask("the last scan", r.WorkloadHosts[0].StartTask(func() error {
			return checkChains(r, chains, &api.Descriptor{}, sim.LivenessTimeout)
		})))
	})
}

func extendChain(r *sim.RandomRun, chain *commitChain, chainIndex int) error {
	for r.Now < r.EndTime {
		key := fmt.Appendf(nil, "%s/%d/%d", sim.DrawElement(r.Scheduler, r.Operator.SplitKeys...), chainIndex, len(chain.keys))
		chain.keys = append(chain.keys, key)
		operations := []client.Operation{client.Put(key, nil)}
		// The second partition may be outside a snapshot's range, and still decide the timestamp.
		if r.DrawBool(0.5) {
			operations = append(operations, client.Put(fmt.Appendf(nil, "%s/%d", sim.DrawElement(r.Scheduler, r.Operator.SplitKeys...), chainIndex), nil))
		}
		for isCommitted := false; !isCommitted && r.Now < r.EndTime; {
			isCommitted = r.Clients[0].Apply(r.WorkloadHosts[0].NewTimeoutContext(time.Second), operations...) == nil
			_ = r.WorkloadHosts[0].Sleep(r.WorkloadHosts[0].Ctx, r.DrawDuration(0, 4*time.Millisecond)) // The context does not end.
		}
	}
	return nil
}

func checkChainsRepeatedly(r *sim.RandomRun, chains []*commitChain) error {
	for h := r.WorkloadHosts[0]; r.Now < r.EndTime; {
		bounds := &api.Descriptor{}
		if r.DrawBool(0.6) {
			keys := [][]byte{sim.DrawElement(r.Scheduler, r.Operator.SplitKeys...), sim.DrawElement(r.Scheduler, r.Operator.SplitKeys...)}
			slices.SortFunc(keys, bytes.Compare)
			bounds.Start, bounds.End = keys[0], sim.DrawElement(r.Scheduler, keys[1], nil)
		}
		if checkChains(r, chains, bounds, time.Second) == nil {
			r.Counters["ordered_snapshots"]++
		}
		_ = h.Sleep(h.Ctx, r.DrawDuration(0, 100*time.Millisecond)) // h.ctx does not end.
	}
	return nil
}

// checkChains ends the run on a wrong order, and returns the error of a read.
func checkChains(r *sim.RandomRun, chains []*commitChain, bounds *api.Descriptor, timeout time.Duration) error {
	ctx := r.WorkloadHosts[0].NewTimeoutContext(timeout)
	snapshot, err := r.Clients[0].OpenSnapshot(ctx, bounds.Start, bounds.End)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	isPresent := map[string]bool{}
	for row, err := range snapshot.Scan(ctx, bounds.Start, bounds.End) {
		if err != nil {
			return err
		}
		isPresent[string(row.Key)] = true
	}
	for _, chain := range chains {
		var missingKey []byte
		for _, key := range chain.keys {
			r.Require(missingKey == nil || !isPresent[string(key)], "a snapshot has %q, but not the earlier commit of %q", key, missingKey)
			if bounds.ContainsKey(key) && !isPresent[string(key)] {
				missingKey = key
			}
		}
	}
	return nil
}

func TestSnapshotOrderSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runSnapshotOrderSeed, *sim.SeedCount/3, []string{"ordered_snapshots", "completed_split", "takeovers_planned", "takeovers_unplanned"})
}
