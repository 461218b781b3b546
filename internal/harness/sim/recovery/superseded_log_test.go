package recovery

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestOldDisksFromBeforeUnsafeRecoveryAreReported(t *testing.T) {
	t.Parallel()
	// With a commit on the copies, nodes 2 and 3 need not be voters of the resumed partition.
	for _, hasCommit := range []bool{false, true} {
		t.Run(fmt.Sprint("commit ", hasCommit), func(t *testing.T) {
			sim.RunScriptSeeds(t, sim.NewScriptConfig(), divergenceSeedCount, func(s *sim.Script) {
				restoreCopies := commitAfterCopies(s)
				s.WipeDisks(2, 3)
				s.AcceptReportedLoss()
				if !hasCommit {
					s.WaitUntilHealthy()
					s.PutValue(sim.FirstKey, "acknowledged")
					s.SleepFor(time.Second)
				}
				s.GetMachine(1).CrashProcess(sim.CrashKill)
				restoreCopies()
				s.SleepFor(2 * time.Second)
				if hasCommit {
					s.Store = s.Control.ConnectClient(s.GetClientConfig())
					s.PutValue([]byte("b"), "diverged")
					s.SleepFor(time.Second)
					s.GetMachine(2).RestartFrom(s.CopyDisk(2))
					s.SleepFor(time.Second)
				}
				s.GetMachine(1).StartProcess()
				s.AcceptReportedLoss()
				s.RequireValue(s.Store, sim.FirstKey, "acknowledged")
			})
		})
	}
}
