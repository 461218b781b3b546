package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// Both peers restart, and then reach different processes of node 3. Had node 2 forgotten
// the clone, it would form a majority with the original, and node 1 another with the clone.
func TestSupersededProcessCountsInNoQuorumAfterPeersRestart(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.HasClones, config.Settings.DeadTimeout = true, time.Hour
	sim.RunScript(t, config, func(s *sim.Script) {
		first, second, original := s.GetMachine(1), s.GetMachine(2), s.GetMachine(3)
		superseded := original.Process
		original.CutPeerIDs, original.ClonePeerIDs = map[uint64]bool{1: true, 2: true}, map[uint64]bool{1: true, 2: true}
		original.StartClone(original.Image.DrawCrashImage(s.Scheduler))
		s.SleepFor(time.Second)
		s.Require(original.Clone.Process.Node.GetMetrics().Get(metrics.Recoveries) > 0, "the clone has not recovered")

		first.CrashProcess(sim.CrashKill)
		second.CrashProcess(sim.CrashKill)
		original.Clone.CutPeerIDs, original.CutPeerIDs[2], original.ClonePeerIDs[2] = map[uint64]bool{2: true}, false, false
		// Node 1 starts later, so that it cannot remind node 2 of the clone.
		second.StartProcess()
		s.SleepFor(time.Second)
		s.Require(superseded.HasExited, "the superseded process still runs after it has contacted node 2")
		first.StartProcess()
		s.SleepFor(time.Second)

		original.StopClone()
		s.PutValue(sim.FirstKey, "1")
		s.TransferLeader(1, 3)
		s.RequireValue(s.Store, sim.FirstKey, "1")
	})
}
