package recovery

import (
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// The three learners cannot know that they, or the remaining voter, have every commit.
func TestKnownIssueFourOfFiveWaitForOneOfLastTwoVoters(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewFiveVoterConfig(), func(s *sim.Script) {
		for _, id := range []uint64{5, 4, 3, 1} {
			s.GetMachine(id).CrashProcess(sim.CrashKill)
			s.SleepFor(sim.SettleDuration)
		}
		for _, m := range s.Machines[2:] {
			m.StartProcess()
		}
		err := s.Store.Put(s.Control.NewTimeoutContext(2*sim.SettleDuration), sim.FirstKey, []byte("paid"))
		s.ExpectKnownIssue(err != nil, err)
	})
}

// Two of the five metadata replicas remain, so the stopping nodes cannot store their receipts.
func TestKnownIssueCrashJustBeforeZoneStopOutlastsItsReturn(t *testing.T) {
	t.Parallel()
	config := newDefaultFiveNodeConfig()
	config.KeepsReceipts = true
	sim.RunScript(t, config, func(s *sim.Script) {
		voterIDs := s.LocatePartition(1).Partition.Voters
		otherIndex := slices.IndexFunc(s.Machines, func(m *sim.Machine) bool { return !slices.Contains(voterIDs, m.ID) })
		zone := []*sim.Machine{s.GetMachine(voterIDs[1]), s.Machines[otherIndex]}
		s.SleepFor(time.Second)
		s.GetMachine(voterIDs[2]).CrashProcess(sim.CrashPowerLoss)
		s.SleepFor(time.Second)
		for _, m := range zone {
			m.TerminateProcess(func() {})
		}
		s.SleepFor(sim.SettleDuration)
		for _, m := range zone {
			m.StartProcess()
		}
		err := s.Store.Put(s.Control.NewTimeoutContext(2*sim.SettleDuration), sim.FirstKey, []byte("paid"))
		s.ExpectKnownIssue(err != nil, err)
	})
}
