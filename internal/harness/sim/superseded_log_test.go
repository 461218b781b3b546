package sim

import (
	"fmt"
	"testing"
	"time"
)

func TestOldDisksFromBeforeResumptionAreReported(t *testing.T) {
	// With a commit on the copies, nodes 2 and 3 need not be voters of the resumed partition.
	for _, hasCommit := range []bool{false, true} {
		t.Run(fmt.Sprint("commit ", hasCommit), func(t *testing.T) {
			runScriptSeeds(t, newScriptConfig(), divergenceSeedCount, func(s *script) {
				restoreCopies := s.commitAfterCopies()
				s.wipeDisks(2, 3)
				s.acceptReportedLoss()
				if !hasCommit {
					s.waitUntilHealthy()
					s.putValue(firstKey, "acknowledged")
					s.sleepFor(time.Second)
				}
				s.getMachine(1).crashProcess(crashKill)
				restoreCopies()
				s.sleepFor(2 * time.Second)
				if hasCommit {
					s.store = s.control.connectClient(s.getClientConfig())
					s.putValue([]byte("b"), "diverged")
					s.sleepFor(time.Second)
					s.getMachine(2).restartFrom(s.copyDisk(2))
					s.sleepFor(time.Second)
				}
				s.getMachine(1).startProcess()
				s.acceptReportedLoss()
				s.requireValue(s.store, firstKey, "acknowledged")
			})
		})
	}
}
