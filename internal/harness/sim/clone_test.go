package sim

import (
	"io"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/metrics"
)

func runCloneSeed(seed uint64, trace io.Writer) result {
	return runScenario(seed, trace, func(c *cluster) {
		r := &randomRun{injector: &injector{cluster: c, faults: []fault{
			(*injector).cloneNode, (*injector).cloneNode, (*injector).killNode, (*injector).cutPower, (*injector).crashAllNodes,
			(*injector).pauseNode, (*injector).isolateNode, (*injector).cutRandomLinks, (*injector).jumpNodeClock,
			(*injector).wipeDisk, (*injector).switchRepeatedly,
		}}}
		r.faults = append(r.faults, placementChanges...)
		r.drawWorkload()
		config := r.drawClusterConfig()
		config.hasClones = true
		r.startNodes(config)
		r.connectClients()
		r.runWorkloadUnderFaults()
		r.checkResults()
	})
}

func TestCloneSeeds(t *testing.T) {
	runSeeds(t, runCloneSeed, max(*seedCount/5, 1), []string{"fault_clone", "fault_refused_process", "fault_superseded_process"})
}

// Both peers restart, and then reach different processes of node 3. Had node 2 forgotten
// the clone, it would form a majority with the original, and node 1 another with the clone.
func TestSupersededProcessCountsInNoQuorumAfterPeersRestart(t *testing.T) {
	config := newScriptConfig()
	config.hasClones, config.settings.DeadTimeout = true, time.Hour
	runScript(t, config, func(s *script) {
		first, second, original := s.getMachine(1), s.getMachine(2), s.getMachine(3)
		superseded := original.process
		original.cutPeerIDs, original.clonePeerIDs = map[uint64]bool{1: true, 2: true}, map[uint64]bool{1: true, 2: true}
		original.startClone(original.image.drawCrashImage(s.scheduler))
		s.sleepFor(time.Second)
		s.require(original.clone.process.node.GetMetrics().Get(metrics.Recoveries) > 0, "the clone has not recovered")

		first.crashProcess(crashKill)
		second.crashProcess(crashKill)
		original.clone.cutPeerIDs, original.cutPeerIDs[2], original.clonePeerIDs[2] = map[uint64]bool{2: true}, false, false
		// Node 1 starts later, so that it cannot remind node 2 of the clone.
		second.startProcess()
		s.sleepFor(time.Second)
		s.require(superseded.hasExited, "the superseded process still runs after it has contacted node 2")
		first.startProcess()
		s.sleepFor(time.Second)

		original.stopClone()
		s.putValue(firstKey, "1")
		s.transferLeader(1, 3)
		s.requireValue(s.store, firstKey, "1")
	})
}
