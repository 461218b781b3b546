package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// The clone reaches the metadata partition as a client, but no peer admits it.
func TestCloneThatNoPeerHasAdmittedDoesNotSupersedeOriginal(t *testing.T) {
	t.Parallel()
	config := newDefaultFiveNodeConfig()
	config.KeepsReceipts, config.HasClones = true, true
	sim.RunScript(t, config, func(s *sim.Script) {
		original := s.GetMachine(1)
		process := original.Process
		original.StartClone(s.CopyDisk(1))
		original.Clone.CutPeerIDs = map[uint64]bool{2: true, 3: true, 4: true, 5: true}
		s.SleepFor(time.Second)
		original.StopClone()
		s.GetMachine(5).RestartFrom(s.CopyDisk(5))
		s.SleepFor(sim.SettleDuration)
		s.Require(original.Process == process, "node 1 has restarted, expected it to continue")
	})
}
