package seeds

import (
	"io"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// runRollbackSeed aborts transactions under random faults. Their contexts never expire,
// so only a release can remove them.
func runRollbackSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScenario(seed, trace, func(c *sim.Cluster) {
		r := &sim.RandomRun{Injector: &sim.Injector{Cluster: c}, StressesMembership: c.DrawBool(0.25)}
		r.DrawWorkload()
		// With one client, no fault removes it.
		r.WorkloadConfig.WorkerCount = 1
		r.StartNodes(r.DrawClusterConfig())
		r.ConnectClients()
		r.WorkloadConfig.WorkerCount = 0
		var workers []*sim.Future
		for range 4 {
			workers = append(workers, r.WorkloadHosts[0].StartTask(func() error { return rollBackRepeatedly(r) }))
		}
		r.RunWorkloadUnderFaults()
		for _, worker := range workers {
			r.RequireSuccess("run a worker", r.WaitForTask("a worker", worker))
		}
		// A release queues behind the delayed packets of its link, which are a fault too.
		r.SleepFor(max(0, slices.Max(slices.Collect(maps.Values(r.Network.ArrivalTimes)))-r.Now))
		r.WaitUntilHealthy()
		r.SleepFor(sim.MaxRollbackDelay)
		// Pings that are still delayed can demote a voter, so only the leaders matter yet.
		statuses, err := r.GetPartitionStatuses(r.ListOtherNodes(0)...)
		r.RequireSuccess("list the replicas", err)
		for _, partitionID := range slices.Sorted(maps.Keys(statuses)) {
			leader := statuses[partitionID].GetLeader()
			r.Require(leader != nil, "partition %d has no leader:%s", partitionID, statuses[partitionID])
			r.RequireSuccess("require that no transaction remains", r.CheckNoTransactions(leader.Route))
		}
		r.WaitUntilConverged()
	})
}

func rollBackRepeatedly(r *sim.RandomRun) error {
	h, store := r.WorkloadHosts[0], r.Clients[0]
	for r.Now < r.EndTime {
		txn := store.Begin(client.WithoutIdleExpiry(), client.WithTimeout(api.MaxTimeout))
		ctx := h.NewTimeoutContext(r.DrawDuration(0, sim.DrawElement(r.Scheduler, 5*time.Millisecond, 500*time.Millisecond)))
		// An error ends the transaction, which must release its locks too.
		for range r.DrawInt(1, 3) {
			_ = txn.Put(ctx, sim.DrawElement(r.Scheduler, r.Operator.SplitKeys...), make([]byte, r.DrawInt(0, 200)))
			_, _ = txn.GetManyForUpdate(ctx, sim.DrawElement(r.Scheduler, r.Operator.SplitKeys...), sim.DrawElement(r.Scheduler, r.Operator.SplitKeys...))
		}
		_ = h.Sleep(h.Ctx, r.DrawDuration(0, 100*time.Millisecond)) // h.ctx does not end.
		txn.Rollback()
	}
	return nil
}

func TestRollbackSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runRollbackSeed, *sim.SeedCount, []string{"aborts_rollback", "contexts_handed_off", "contexts_rebuilt", "completed_split", "spills"})
}
