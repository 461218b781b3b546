package seeds

import (
	"io"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/admin/replicacheck"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

// Intact replicas must never differ, whatever their flushes, restarts, splits and Raft snapshots.
func TestReplicaCheckSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runReplicaCheckSeed, *sim.SeedCount/2, []string{"agreeing_checks", "incomplete_checks", "step_spill_entry", "step_split_entry", "step_snapshot_chunk"})
}

var plantedDigestBugs = []plantedBug{
	{"a digest without the buffered writes", "storage/digest.go", []replacement{{"p.store.Flush()", ""}}},
}

func runReplicaCheckSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScenario(seed, trace, func(c *sim.Cluster) {
		r := &sim.RandomRun{Injector: &sim.Injector{Cluster: c}, StressesMembership: c.DrawBool(0.4)}
		r.DrawWorkload()
		config := r.DrawClusterConfig()
		config.FormatVersion = format.LatestVersion
		r.StartNodes(config)
		r.ConnectClients()
		h, checker := r.AddHost(), replicacheck.Checker{}
		r.RequireSuccess("connect", r.WaitForTask("a connection", h.StartTask(func() error {
			checker.Cluster = h.ConnectAdmin()
			return nil
		})))
		var faults []replicacheck.Result
		incompleteCount, isStopped := 0, false
		recordResult := func(result replicacheck.Result) {
			if result.HasFault() {
				faults = append(faults, result)
			} else if len(result.Problems) > 0 {
				incompleteCount++
				r.Counters["incomplete_checks"]++
			} else {
				r.Counters["agreeing_checks"]++
			}
		}
		checks := h.StartTask(func() error {
			for !isStopped && h.Sleep(h.Ctx, r.DrawDuration(0, 200*time.Millisecond)) == nil {
				_ = checker.CheckAll(h.NewTimeoutContext(5*time.Second), recordResult) // The faults may fail it.
			}
			return nil
		})
		r.RunWorkloadUnderFaults()
		isStopped = true
		r.RequireSuccess("check under faults", r.WaitForTask("the checks", checks))
		r.WaitUntilHealthy()
		incompleteCount = 0
		r.RequireSuccess("check", r.WaitForTask("the last check", h.StartTask(func() error { return checker.CheckAll(h.Ctx, recordResult) })))
		r.Require(len(faults) == 0 && incompleteCount == 0, "the checks found %+v, and the last one skipped %d partitions, expected neither", faults, incompleteCount)
		r.CheckResults()
	})
}
