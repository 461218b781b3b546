package sim

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/router"
)

// recoveryRun loses nodes or their disks, and then runs several recoveries at once, beside
// splits, slow disks, crashes and delayed requests. Every row that a disk still has must remain.
type recoveryRun struct {
	*script
	// lostIDs are the nodes that stay down. survivorIDs have kept their disks.
	lostIDs, survivorIDs []uint64
}

func runRecoverySeed(seed uint64, trace io.Writer) result {
	return runScenario(seed, trace, func(c *cluster) {
		config := newScriptConfig()
		config.nodeCount, config.loopCount, config.splitKeys = c.drawInt(3, 6), c.drawInt(1, 2), []string{"g", "m", "t"}
		c.startNodes(config)
		r := &recoveryRun{script: &script{c, c.control.connectClient(c.getClientConfig()), c.control.connectAdmin()}}
		keptKeys := r.writeRowsAndLoseDisks()
		for range c.drawInt(1, 3) {
			r.runConcurrentRecoveries()
		}
		c.sleepFor(settleDuration)
		c.waitUntil("a recovery succeeds", func() error { return c.waitForTask("a recovery", c.startRecovery(30*time.Second, r.lostIDs...)) })
		c.sleepFor(settleDuration)
		r.wipeDisks(r.lostIDs...)
		c.waitUntilConverged()
		store := c.control.connectClient(c.getClientConfig())
		for _, key := range keptKeys {
			r.requireValue(store, key, "acknowledged")
		}
		r.createChild([]byte("zz"))
	})
}

// writeRowsAndLoseDisks returns the keys of which a copy survives.
func (r *recoveryRun) writeRowsAndLoseDisks() (keptKeys [][]byte) {
	nodeIDs := r.listOtherNodes(0)
	r.random.Shuffle(len(nodeIDs), func(a, b int) { nodeIDs[a], nodeIDs[b] = nodeIDs[b], nodeIDs[a] })
	failedIDs := nodeIDs[:r.drawInt(2, len(nodeIDs)-1)]
	r.lostIDs, r.survivorIDs = failedIDs[:r.drawInt(0, len(failedIDs))], nodeIDs[len(failedIDs):]
	for letter := byte('a'); letter <= 'z'; letter++ {
		key := []byte{letter}
		r.putValue(key, "acknowledged")
		route, err := r.admin.LocateKey(r.newContext(), key)
		r.requireSuccess("locate a key", err)
		if slices.ContainsFunc(r.survivorIDs, route.Partition.HasVoter) {
			keptKeys = append(keptKeys, key)
		}
	}
	r.waitUntilHealthy()
	// The survivors may miss any part of this split.
	split := r.startSplit()
	r.sleepFor(r.drawDuration(0, 30*time.Millisecond))
	for _, id := range r.lostIDs {
		r.getMachine(id).crashProcess(crashKill)
	}
	r.wipeDisks(failedIDs[len(r.lostIDs):]...)
	_ = r.waitForTask("the split", split) // The loss may prevent it.
	r.sleepFor(settleDuration)
	return keptKeys
}

func (r *recoveryRun) startSplit() *future {
	key := fmt.Appendf(nil, "%c/", r.drawInt('a', 'y'))
	return r.control.startTask(func() error {
		_, err := r.admin.SplitPartition(r.control.newTimeoutContext(operationTimeout), key)
		return err
	})
}

func (r *recoveryRun) runConcurrentRecoveries() {
	var recoveries, splits []*future
	maxInterval := drawElement(r.scheduler, time.Millisecond, 20*time.Millisecond, 300*time.Millisecond)
	for range r.drawInt(2, 5) {
		timeout := drawElement(r.scheduler, r.drawDuration(0, 50*time.Millisecond), r.drawDuration(0, time.Second), 10*time.Second)
		recoveries = append(recoveries, r.startRecovery(timeout, r.lostIDs...))
		r.sleepFor(r.drawDuration(0, maxInterval))
		switch m := r.getMachine(drawElement(r.scheduler, r.survivorIDs...)); r.drawInt(0, 4) {
		case 0:
			m.disk.stallEnd = r.now + r.drawDuration(0, 400*time.Millisecond)
		case 1:
			m.crashProcess(drawElement(r.scheduler, crashKill, crashPowerLoss))
			m.startProcess()
		case 2:
			delay := r.blockResumptions(true, func(*api.Descriptor) bool { return true })
			r.schedule(r.drawDuration(0, time.Second), func() { r.network.removeFilter(delay) })
		case 3:
			splits = append(splits, r.startSplit())
		}
	}
	for _, recovery := range recoveries {
		switch err := r.waitForTask("a recovery", recovery); {
		case err == nil:
			r.counters["recovery_runs_completed"]++
		case router.GetErrorCode(err) == api.ErrorCode_ERROR_CODE_REFUSED:
			r.counters["recovery_runs_refused"]++
		default:
			r.counters["recovery_runs_interrupted"]++
		}
	}
	for _, split := range splits {
		if r.waitForTask("a split", split) == nil {
			r.counters["completed_split"]++
		}
	}
}

func TestRecoverySeeds(t *testing.T) {
	runSeeds(t, runRecoverySeed, *seedCount, strings.Fields("recovery_runs_completed recovery_runs_refused recovery_runs_interrupted completed_split"))
}
