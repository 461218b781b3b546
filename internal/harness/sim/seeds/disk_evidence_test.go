package seeds

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/nodeenv"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

const acknowledgedValue = "acknowledged"

// requireValueOrLoss asserts the invariant of these scenarios: a partition either has its
// acknowledged commit, or refuses reads and reports a loss.
func requireValueOrLoss(s *sim.Script) (isServing bool) {
	s.SleepFor(sim.SettleDuration)
	value, _, err := s.Control.ConnectClient(s.GetClientConfig()).Get(s.Control.NewTimeoutContext(3*time.Second), sim.FirstKey)
	s.Require(err == nil && string(value) == acknowledgedValue || err != nil && strings.Contains(err.Error(), sim.LossReason),
		"get returned %q, %v, expected %q or a reported loss", value, err, acknowledgedValue)
	if err != nil {
		s.Counters["losses_reported"]++
	}
	return err == nil
}

func crashAllNodes(s *sim.Script) {
	for _, m := range s.Machines {
		m.CrashProcess(sim.CrashPowerLoss)
	}
}

// startAfterInterruptedStarts first crashes each node during a start, which must keep its evidence.
func startAfterInterruptedStarts(s *sim.Script) {
	for _, m := range s.Machines {
		if m.Process == nil && s.DrawBool(0.5) {
			m.StartProcess()
			s.SleepFor(s.DrawDuration(0, 6*time.Millisecond))
			m.CrashProcess(sim.CrashPowerLoss)
		}
	}
	for _, m := range s.Machines {
		m.StartProcess()
	}
}

// runCopiedDiskSeed commits on nodes 1 and 2 only, and then gives each node its original disk or a
// current copy, and those two also an outdated copy or an empty disk. No peer has evidence against any of them.
func runCopiedDiskSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScriptSeed(seed, trace, sim.NewScriptConfig(), func(s *sim.Script) {
		s.PutValue(sim.FirstKey, "old")
		s.SleepFor(2 * time.Second)
		s.GetMachine(3).CrashProcess(sim.CrashKill)
		outdated := map[uint64]*sim.DiskImage{1: s.CopyDisk(1), 2: s.CopyDisk(2)}
		s.PutValue(sim.FirstKey, acknowledgedValue)
		crashAllNodes(s)

		var moved []*sim.Machine
		lostCount := 0
		for _, m := range s.Machines {
			switch {
			case outdated[m.ID] != nil && s.DrawBool(0.6):
				m.Image = sim.DrawElement(s.Scheduler, outdated[m.ID], outdated[m.ID], sim.NewDiskImage())
				m.Image.Evidence.IsCopy = m.Image == outdated[m.ID]
				lostCount++
			case s.DrawBool(0.6):
				m.Image.Evidence.IsCopy = true
				moved = append(moved, m)
			}
		}
		startAfterInterruptedStarts(s)
		isServing := requireValueOrLoss(s)
		s.Require(isServing == (lostCount+len(moved) <= 1), "serving is %t with %d lost and %d moved disks", isServing, lostCount, len(moved))

		for _, m := range moved {
			m.CrashProcess(sim.CrashKill)
			m.Image.Evidence = nodeenv.DiskEvidence{IsConfirmed: true}
			s.Counters["copies_confirmed"]++
		}
		startAfterInterruptedStarts(s)
		isServing = requireValueOrLoss(s)
		s.Require(isServing == (lostCount <= 1), "serving is %t with %d lost disks after the confirmations", isServing, lostCount)
		if !isServing {
			s.AcceptReportedLoss()
		}
	})
}

// runDroppedTailSeed commits on nodes 1 and 2 only, and damages the last write of one of them in a
// power loss. The other may lose its disk or its machine, and any other write may be torn.
func runDroppedTailSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScriptSeed(seed, trace, sim.NewScriptConfig(), func(s *sim.Script) {
		s.PutValue(sim.FirstKey, "old")
		s.SleepFor(2 * time.Second)
		s.GetMachine(3).CrashProcess(sim.CrashKill)
		s.PutValue(sim.FirstKey, acknowledgedValue)
		index := s.DrawInt(0, 1)
		damaged, other := s.Machines[index], s.Machines[1-index]
		damaged.CrashWithDamagedTail()
		crashAllNodes(s)
		other.Image.Evidence.HasDroppedTail, s.GetMachine(3).Image.Evidence.HasDroppedTail = s.DrawBool(0.5), s.DrawBool(0.5)

		switch s.DrawInt(0, 2) {
		case 0:
			startAfterInterruptedStarts(s)
			s.Require(requireValueOrLoss(s), "the partition reports a loss, expected a restart without an operator")
			s.WipeDisks(other.ID)
			s.Require(requireValueOrLoss(s), "the partition reports a loss, expected the catch-up to have cleared the dropped tails")
			s.Counters["unattended_restarts"]++
		case 1:
			other.Image = sim.NewDiskImage()
			startAfterInterruptedStarts(s)
			if !requireValueOrLoss(s) {
				s.AcceptReportedLoss()
			}
		case 2:
			damaged.StartProcess()
			s.GetMachine(3).StartProcess()
			s.SleepFor(sim.SettleDuration)
			s.Require(s.RecoverPartitions(other.ID).HasLoss(), "the plan has no loss, expected one")
			other.RestartFrom(sim.NewDiskImage())
		}
	})
}

func TestCopiedDiskSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runCopiedDiskSeed, max(*sim.SeedCount/4, 1), []string{"losses_reported", "copies_confirmed"})
}

func TestDroppedTailSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runDroppedTailSeed, max(*sim.SeedCount/4, 1), []string{"losses_reported", "unattended_restarts"})
}

var plantedCopyBugs = []plantedBug{
	{"a copy without a mark", "partition/rejoin/lost_data.go", []replacement{{"case evidence.IsCopy &&", "case false &&"}}},
	{"clearing the evidence before the marks are durable", "partition/disk_evidence.go", []replacement{{
		"	if evidence.IsCopy {",
		"	if s.ClearDiskEvidence(); evidence.IsCopy {",
	}}},
}

var plantedTailBugs = []plantedBug{
	{"dropping a tail without telling the voters", "partition/rejoin/lost_data.go", []replacement{{"|| evidence.HasDroppedTail", "|| false"}}},
}
