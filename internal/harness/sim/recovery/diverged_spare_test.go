package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// Node 1 has the fewest replicas, and a diverged removed one with a higher term than that of node 4.
func TestRecoverySkipsSpareWithNewerDivergedLog(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		s.PutValue(sim.FirstKey, "old")
		s.SleepFor(2 * time.Second)
		images := []*sim.DiskImage{s.CopyDisk(1), s.CopyDisk(2), s.CopyDisk(3)}
		s.CompleteMove(1, 1, 4)
		s.PutValue(sim.FirstKey, "kept")
		s.SleepFor(2 * time.Second)
		for _, m := range s.Machines {
			m.CrashProcess(sim.CrashKill)
		}
		// The copies have forgotten the later terms, so the observer must allow their reuse.
		s.Network.AddFilter(false, func(*sim.Packet) bool {
			clear(s.Leaders)
			return false
		})
		for index, image := range images {
			s.GetMachine(uint64(index) + 1).RestartFrom(image)
		}
		s.SleepFor(sim.SettleDuration)
		for index := range uint64(6) {
			s.TransferLeader(1, 2+index%2)
		}
		s.PutValue(sim.FirstKey, "diverged")
		s.SleepFor(2 * time.Second)
		s.GetMachine(2).CrashProcess(sim.CrashKill)
		s.GetMachine(3).CrashProcess(sim.CrashKill)
		for nodeID := uint64(4); nodeID <= 6; nodeID++ {
			s.GetMachine(nodeID).StartProcess()
		}
		s.SleepFor(sim.SettleDuration)
		s.RecoverPartitions(2, 3)
		s.GetMachine(2).RestartFrom(sim.NewDiskImage())
		s.GetMachine(3).RestartFrom(sim.NewDiskImage())
		s.WaitUntilHealthy()
		s.RequireValue(s.Store, sim.FirstKey, "kept")
	})
}
