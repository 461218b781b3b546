package seeds

import (
	"context"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/partition"
)

// moveReplicaBack splits a partition, moves a replica of the parent away, and crashes that
// node while the replica moves back.
func moveReplicaBack(i *sim.Injector, _ *sim.Machine) {
	key := sim.DrawElement(i.Scheduler, i.Operator.SplitKeys...)
	i.StartOperation("move_back", func(ctx context.Context, a *admin.Admin) error {
		route, err := a.LocateKey(ctx, key)
		if err != nil {
			return err
		}
		parent := route.Partition
		freeIDs := slices.DeleteFunc(i.ListOtherNodes(0), parent.HasReplica)
		if len(freeIDs) == 0 {
			return errors.New("every node has a replica")
		}
		sourceID, destinationID := sim.DrawElement(i.Scheduler, parent.Voters...), sim.DrawElement(i.Scheduler, freeIDs...)
		if _, err := a.SplitPartition(ctx, key); err != nil {
			return err
		}
		if err := sim.CompleteMove(ctx, a, parent.Id, sourceID, destinationID); err != nil {
			return err
		}
		crash := sim.DrawElement(i.Scheduler, (*sim.Injector).KillNode, (*sim.Injector).CutPower, (*sim.Injector).CrashAllNodes)
		i.AddTrigger(sim.DrawElement(i.Scheduler, sim.StepRecoveryReply, sim.StepSnapshotOffer, sim.StepSnapshotChunk, sim.StepBeforeIngestion, sim.StepAfterIngestion), func(route sim.Link) bool {
			if route.To == sourceID && i.Now < i.EndTime {
				i.RecordFault("crash_in_move_back", "n%d", sourceID)
				crash(i, i.GetMachine(sourceID))
			}
			return route.To == sourceID
		})
		_, err = a.MoveReplica(ctx, parent.Id, destinationID, sourceID)
		return err
	})
}

// runMoveBackSeed has no checkpoints, so splits and removals stay in the engine's memory.
func runMoveBackSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScenario(seed, trace, func(c *sim.Cluster) {
		r := &sim.RandomRun{Injector: &sim.Injector{Cluster: c}}
		r.DrawWorkload()
		config := r.DrawClusterConfig()
		config.NodeCount, config.Settings.CheckpointBytes = r.DrawInt(4, 5), partition.DefaultSettings().CheckpointBytes
		r.StartNodes(config)
		r.ConnectClients()
		r.Faults = slices.Concat(slices.Repeat([]sim.Fault{moveReplicaBack}, 8), sim.PlacementChanges, []sim.Fault{(*sim.Injector).IsolateNode, (*sim.Injector).AddDiskLatency})
		r.RunWorkloadUnderFaults()
		r.CheckResults()
	})
}

func TestMoveBackSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runMoveBackSeed, max(*sim.SeedCount/2, 1), []string{"acknowledged_logs_checked", "completed_move_back", "fault_crash_in_move_back"})
}
