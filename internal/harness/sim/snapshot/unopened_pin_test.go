package snapshot

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestSnapshotsOpenAfterLossDuringPaymentsAndSwitches(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.RecoverFromNode1()
		s.WaitUntilHealthy()
		s.CommitPair(sim.FirstKey, sim.SecondKey, "kept")
		isStopped := false
		payments := s.Control.StartTask(func() (err error) {
			for !isStopped && err == nil {
				err = s.Store.Apply(s.NewContext(), client.Add([]byte("b"), 1), client.Add([]byte("y"), -1))
			}
			return err
		})
		scans := s.Control.StartTask(func() error {
			for round := 0; !isStopped; round++ {
				// A snapshot of one partition needs no advance of the clocks.
				snapshot, err := s.Store.OpenSnapshot(s.NewContext(), nil, [][]byte{nil, []byte("c")}[round%2])
				if err != nil {
					return err
				}
				for range 3 {
					value, _, err := snapshot.Get(s.NewContext(), sim.FirstKey)
					s.Require(err == nil && string(value) == "kept", "get returned %q, %v, expected the value from before the snapshot", value, err)
					s.RequireSuccess("renew", snapshot.Renew(s.NewContext()))
				}
				snapshot.Close()
			}
			return nil
		})
		for round := range uint64(24) {
			s.SleepFor(20 * time.Millisecond)
			s.TransferLeader(1+round%2, 1+round%3)
		}
		s.CreateChild([]byte("b"))
		s.SleepFor(100 * time.Millisecond)
		isStopped = true
		s.RequireSuccess("pay", s.WaitForTask("payments", payments))
		s.RequireSuccess("scan", s.WaitForTask("scans", scans))
	})
}
