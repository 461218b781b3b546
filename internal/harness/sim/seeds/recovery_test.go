package seeds

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/router"
)

// recoveryRun loses nodes or their disks, and then runs several recoveries at once, beside
// splits, slow disks, crashes and delayed requests. Every row that a disk still has must remain.
type recoveryRun struct {
	*sim.Script
	// lostIDs are the nodes that stay down. survivorIDs have kept their disks.
	lostIDs, survivorIDs []uint64
}

func runRecoverySeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScenario(seed, trace, func(c *sim.Cluster) {
		config := sim.NewScriptConfig()
		config.NodeCount, config.LoopCount, config.SplitKeys = c.DrawInt(3, 6), c.DrawInt(1, 2), []string{"g", "m", "t"}
		c.StartNodes(config)
		r := &recoveryRun{Script: &sim.Script{Cluster: c, Store: c.Control.ConnectClient(c.GetClientConfig()), Admin: c.Control.ConnectAdmin()}}
		keptKeys := r.writeRowsAndLoseDisks()
		for range c.DrawInt(1, 3) {
			r.runConcurrentRecoveries()
		}
		c.SleepFor(sim.SettleDuration)
		c.WaitUntil("a recovery succeeds", func() error { return c.WaitForTask("a recovery", c.StartRecovery(30*time.Second, r.lostIDs...)) })
		c.SleepFor(sim.SettleDuration)
		r.WipeDisks(r.lostIDs...)
		c.WaitUntilConverged()
		store := c.Control.ConnectClient(c.GetClientConfig())
		for _, key := range keptKeys {
			r.RequireValue(store, key, "acknowledged")
		}
		r.CreateChild([]byte("zz"))
	})
}

// writeRowsAndLoseDisks returns the keys of which a copy survives.
func (r *recoveryRun) writeRowsAndLoseDisks() (keptKeys [][]byte) {
	nodeIDs := r.ListOtherNodes(0)
	r.Random.Shuffle(len(nodeIDs), func(a, b int) { nodeIDs[a], nodeIDs[b] = nodeIDs[b], nodeIDs[a] })
	failedIDs := nodeIDs[:r.DrawInt(2, len(nodeIDs)-1)]
	r.lostIDs, r.survivorIDs = failedIDs[:r.DrawInt(0, len(failedIDs))], nodeIDs[len(failedIDs):]
	for letter := byte('a'); letter <= 'z'; letter++ {
		key := []byte{letter}
		r.PutValue(key, "acknowledged")
		route, err := r.Admin.LocateKey(r.NewContext(), key)
		r.RequireSuccess("locate a key", err)
		if slices.ContainsFunc(r.survivorIDs, route.Partition.HasVoter) {
			keptKeys = append(keptKeys, key)
		}
	}
	r.WaitUntilHealthy()
	// The survivors may miss any part of this split.
	split := r.startSplit()
	r.SleepFor(r.DrawDuration(0, 30*time.Millisecond))
	for _, id := range r.lostIDs {
		r.GetMachine(id).CrashProcess(sim.CrashKill)
	}
	r.WipeDisks(failedIDs[len(r.lostIDs):]...)
	_ = r.WaitForTask("the split", split) // The loss may prevent it.
	r.SleepFor(sim.SettleDuration)
	return keptKeys
}

func (r *recoveryRun) startSplit() *sim.Future {
	key := fmt.Appendf(nil, "%c/", r.DrawInt('a', 'y'))
	return r.Control.StartTask(func() error {
		_, err := r.Admin.SplitPartition(r.Control.NewTimeoutContext(sim.OperationTimeout), key)
		return err
	})
}

func (r *recoveryRun) runConcurrentRecoveries() {
	var recoveries, splits []*sim.Future
	maxInterval := sim.DrawElement(r.Scheduler, time.Millisecond, 20*time.Millisecond, 300*time.Millisecond)
	for range r.DrawInt(2, 5) {
		timeout := sim.DrawElement(r.Scheduler, r.DrawDuration(0, 50*time.Millisecond), r.DrawDuration(0, time.Second), 10*time.Second)
		recoveries = append(recoveries, r.StartRecovery(timeout, r.lostIDs...))
		r.SleepFor(r.DrawDuration(0, maxInterval))
		switch m := r.GetMachine(sim.DrawElement(r.Scheduler, r.survivorIDs...)); r.DrawInt(0, 4) {
		case 0:
			m.Disk.StallEnd = r.Now + r.DrawDuration(0, 400*time.Millisecond)
		case 1:
			m.CrashProcess(sim.DrawElement(r.Scheduler, sim.CrashKill, sim.CrashPowerLoss))
			m.StartProcess()
		case 2:
			delay := r.BlockUnsafeRecoveries(true, func(*api.Descriptor) bool { return true })
			r.Schedule(r.DrawDuration(0, time.Second), func() { r.Network.RemoveFilter(delay) })
		case 3:
			splits = append(splits, r.startSplit())
		}
	}
	for _, recovery := range recoveries {
		switch err := r.WaitForTask("a recovery", recovery); {
		case err == nil:
			r.Counters["recovery_runs_completed"]++
		case router.GetErrorCode(err) == api.ErrorCode_ERROR_CODE_REFUSED:
			r.Counters["recovery_runs_refused"]++
		default:
			r.Counters["recovery_runs_interrupted"]++
		}
	}
	for _, split := range splits {
		if r.WaitForTask("a split", split) == nil {
			r.Counters["completed_split"]++
		}
	}
}

func TestRecoverySeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runRecoverySeed, *sim.SeedCount, strings.Fields("recovery_runs_completed recovery_runs_refused recovery_runs_interrupted completed_split"))
}
