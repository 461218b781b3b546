package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestFiveVotersServeAfterPowerLossWithDeadNodeAndOldDisk(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewFiveVoterConfig(), func(s *sim.Script) {
		oldDisk := s.CopyDisk(2)
		s.WaitUntilConverged()
		s.TransferLeader(1, 1)
		cut := s.Network.AddFilter(false, func(p *sim.Packet) bool { return p.InvolvesEndpoint(4) || p.InvolvesEndpoint(5) })
		s.PutValue(sim.FirstKey, "paid")
		for _, m := range s.Machines {
			m.CrashProcess(sim.CrashPowerLoss)
		}
		s.Network.RemoveFilter(cut)
		s.GetMachine(2).RestartFrom(oldDisk)
		for _, m := range s.Machines[2:] {
			m.StartProcess()
		}
		s.RequireValue(s.Store, sim.FirstKey, "paid")
		s.PutValue(sim.SecondKey, "paid")
	})
}

func TestFiveVotersTolerateRestartsAfterEachOfTwoDeaths(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewFiveVoterConfig(), func(s *sim.Script) {
		restartAndPut := func(value string) {
			for _, m := range s.Machines[:2] {
				m.CrashProcess(sim.CrashKill)
				m.StartProcess()
			}
			s.PutValue(sim.FirstKey, value)
		}
		s.GetMachine(5).CrashProcess(sim.CrashKill)
		restartAndPut("first")
		s.GetMachine(4).CrashProcess(sim.CrashKill)
		s.WaitForVoterCount(1, 3)
		restartAndPut("second")
	})
}

// Nodes 4 and 5 first answer for the child without a replica, as if they had lost their data.
func TestFiveVotersServeChildThatTwoHaveMissedAfterCrashOfAllWithOneDead(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewFiveVoterConfig(), func(s *sim.Script) {
		s.TransferLeader(api.MetadataPartitionID, 1)
		cut := s.Network.AddFilter(false, func(p *sim.Packet) bool { return p.InvolvesEndpoint(4) || p.InvolvesEndpoint(5) })
		s.SplitAtKey(sim.FirstKey)
		s.PutValue(sim.FirstKey, "paid")
		s.SleepFor(s.DrawDuration(0, time.Second))
		for _, m := range s.Machines {
			m.CrashProcess(sim.CrashKill)
		}
		s.Network.RemoveFilter(cut)
		for _, m := range s.Machines[1:] {
			m.StartProcess()
		}
		s.RequireValue(s.Store, sim.FirstKey, "paid")
	})
}
