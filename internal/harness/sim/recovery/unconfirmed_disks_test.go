package recovery

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/admin/unsaferecovery"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// commitOnLostNode commits on nodes 1 and 2, loses node 1, and restarts the others. It returns
// a disk of node 2 from before that commit.
func commitOnLostNode(s *sim.Script) (oldDisk *sim.DiskImage) {
	s.TransferLeader(1, 1)
	s.PutValue(sim.FirstKey, "old")
	s.SleepFor(2 * time.Second)
	s.GetMachine(3).CrashProcess(sim.CrashKill)
	oldDisk = s.CopyDisk(2)
	s.PutValue(sim.FirstKey, "acknowledged")
	s.GetMachine(1).CrashProcess(sim.CrashKill)
	s.GetMachine(2).CrashProcess(sim.CrashKill)
	s.GetMachine(2).StartProcess()
	s.GetMachine(3).StartProcess()
	s.SleepFor(sim.SettleDuration)
	return oldDisk
}

func TestPlanNamesVotersWhoseDisksAreUnconfirmed(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		commitOnLostNode(s)
		actual := s.RecoverPartitions(1).Partitions[0].UnconfirmedVoters
		s.Require(slices.Equal(actual, []uint64{2, 3}), "the unconfirmed voters are %v, expected the restarted nodes 2 and 3", actual)
		s.WipeDisks(1)
	})
}

func TestPlanConfirmsVoterThatHasKeptRunning(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		for _, nodeID := range []uint64{3, 2} {
			s.GetMachine(nodeID).CrashProcess(sim.CrashKill)
			s.SleepFor(sim.SettleDuration)
		}
		actual := s.RecoverPartitions(2, 3).Partitions[0]
		s.Require(!actual.HasLoss() && actual.UnconfirmedVoters == nil, "the plan has %+v, expected that all commits are kept", actual)
		s.WipeDisks(2, 3)
	})
}

func TestLostVoterIsNotAbandonedAfterRestartSincePlan(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		oldDisk := commitOnLostNode(s)
		plan, err := unsaferecovery.NewRunner(s.Admin).PlanRecovery(s.NewContext(), []uint64{1})
		s.RequireSuccess("plan the recovery", err)
		s.GetMachine(2).RestartFrom(oldDisk)
		s.SleepFor(2 * time.Second)
		err = unsaferecovery.NewRunner(s.Admin).RecoverPartitions(s.NewContext(), plan)
		s.Require(err != nil && strings.Contains(err.Error(), "has restarted"), "the recovery returned %v, expected a refusal", err)
		s.GetMachine(1).StartProcess()
		s.RequireValue(s.Store, sim.FirstKey, "acknowledged")
	})
}

// Node 2 knows that the disk of node 1 is old. Its evidence arrives after the plan.
func TestLosslessPlanIsRefusedOnceReplicasShowLoss(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.GetMachine(3).CrashProcess(sim.CrashKill)
		s.SleepFor(sim.SettleDuration)
		oldDisk := s.CopyDisk(1)
		s.PutValue(sim.FirstKey, "acknowledged")
		s.SleepFor(2 * time.Second)
		// Node 2 answers the restarted node 1, and is lost while that reply is in transit.
		replies := s.Network.AddFilter(true, func(p *sim.Packet) bool {
			message, _ := p.Message.(*peerpb.PeerMessage)
			return p.To == 1 && message.GetPartitionId() != 0
		})
		s.GetMachine(1).RestartFrom(oldDisk)
		s.SleepFor(time.Second)
		s.GetMachine(2).Process.IsPaused = true
		s.SleepFor(sim.SettleDuration)
		plan, err := unsaferecovery.NewRunner(s.Admin).PlanRecovery(s.NewContext(), []uint64{2, 3})
		s.Require(err == nil && !plan.HasLoss(), "the plan is %+v, %v, expected one without a loss", plan, err)
		s.Network.RemoveFilter(replies)
		s.SleepFor(sim.SettleDuration)
		err = unsaferecovery.NewRunner(s.Admin).RecoverPartitions(s.NewContext(), plan)
		s.Require(err != nil && strings.Contains(err.Error(), "may be lost"), "the recovery returned %v, expected a refusal", err)
		s.GetMachine(2).Process.ResumeExecution()
		s.GetMachine(3).StartProcess()
		s.RequireValue(s.Store, sim.FirstKey, "acknowledged")
	})
}
