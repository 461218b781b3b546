package sim

import (
	"io"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

// runRollbackSeed aborts transactions under random faults. Their contexts never expire,
// so only a release can remove them.
func runRollbackSeed(seed uint64, trace io.Writer) result {
	return runScenario(seed, trace, func(c *cluster) {
		r := &randomRun{injector: &injector{cluster: c}, stressesMembership: c.drawBool(0.25)}
		r.drawWorkload()
		// With one client, no fault removes it.
		r.workloadConfig.WorkerCount = 1
		r.startNodes(r.drawClusterConfig())
		r.connectClients()
		r.workloadConfig.WorkerCount = 0
		var workers []*future
		for range 4 {
			workers = append(workers, r.workloadHosts[0].startTask(r.rollBackRepeatedly))
		}
		r.runWorkloadUnderFaults()
		for _, worker := range workers {
			r.requireSuccess("run a worker", r.waitForTask("a worker", worker))
		}
		// A release queues behind the delayed packets of its link, which are a fault too.
		r.sleepFor(max(0, slices.Max(slices.Collect(maps.Values(r.network.arrivalTimes)))-r.now))
		r.waitUntilHealthy()
		r.sleepFor(maxRollbackDelay)
		// Pings that are still delayed can demote a voter, so only the leaders matter yet.
		statuses, err := r.getPartitionStatuses(r.listOtherNodes(0)...)
		r.requireSuccess("list the replicas", err)
		for _, partitionID := range slices.Sorted(maps.Keys(statuses)) {
			leader := statuses[partitionID].getLeader()
			r.require(leader != nil, "partition %d has no leader:%s", partitionID, statuses[partitionID])
			r.requireSuccess("require that no transaction remains", r.checkNoTransactions(leader.Route))
		}
		r.waitUntilConverged()
	})
}

func (r *randomRun) rollBackRepeatedly() error {
	h, store := r.workloadHosts[0], r.clients[0]
	for r.now < r.endTime {
		txn := store.Begin(client.WithoutIdleExpiry(), client.WithTimeout(api.MaxTimeout))
		ctx := h.newTimeoutContext(r.drawDuration(0, drawElement(r.scheduler, 5*time.Millisecond, 500*time.Millisecond)))
		// An error ends the transaction, which must release its locks too.
		for range r.drawInt(1, 3) {
			_ = txn.Put(ctx, drawElement(r.scheduler, r.operator.splitKeys...), make([]byte, r.drawInt(0, 200)))
			_, _ = txn.GetManyForUpdate(ctx, drawElement(r.scheduler, r.operator.splitKeys...), drawElement(r.scheduler, r.operator.splitKeys...))
		}
		_ = h.Sleep(h.ctx, r.drawDuration(0, 100*time.Millisecond)) // h.ctx does not end.
		txn.Rollback()
	}
	return nil
}

func TestRollbackSeeds(t *testing.T) {
	runSeeds(t, runRollbackSeed, *seedCount, []string{"aborts_rollback", "contexts_handed_off", "contexts_rebuilt", "completed_split", "spills"})
}
