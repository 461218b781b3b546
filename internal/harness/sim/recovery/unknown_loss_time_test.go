package recovery

import (
	"errors"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin/unsaferecovery"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// Partition 1 awaits the lost node 3, and its nodes cannot learn that partition 2 has resumed.
func TestRecoveryLetsNoPartitionVoteBeforeItKnowsLossTime(t *testing.T) {
	t.Parallel()
	testCases := []struct {
		name             string
		lostNodeIDs      []uint64
		expectedSourceID uint64
	}{
		{"majority in a repeated run", []uint64{3}, 0},
		{"request without a loss", []uint64{2, 3}, 1},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			sim.RunDisjointScript(t, func(s *sim.Script) {
				s.TransferLeader(1, 1)
				if testCase.expectedSourceID != 0 {
					s.GetMachine(2).CrashProcess(sim.CrashKill)
					s.SleepFor(sim.SettleDuration)
				}
				s.CommitPair([]byte("b"), []byte("y"), "routed")
				s.SleepFor(time.Second)
				for nodeID := uint64(1); nodeID <= 3; nodeID++ {
					s.GetMachine(nodeID).CrashProcess(sim.CrashKill)
				}
				commit := s.Control.StartTask(func() error {
					return s.Store.Begin().Commit(s.Control.NewTimeoutContext(4*time.Minute), client.Put(sim.FirstKey, []byte("debit")), client.Put(sim.SecondKey, []byte("credit")))
				})
				s.SleepFor(100 * time.Millisecond)
				s.WipeDisks(4, 5, 6)
				for nodeID := uint64(1); nodeID < testCase.lostNodeIDs[0]; nodeID++ {
					s.GetMachine(nodeID).StartProcess()
				}
				s.SleepFor(4 * time.Second)
				cut := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
					return message.PartitionId == 0 && (p.From <= 3) != (p.To <= 3)
				})
				for runIndex := range 2 {
					plan := planRecovery(s, testCase.lostNodeIDs...)
					if runIndex == 0 {
						first := plan.Partitions[0]
						s.Require(first.Partition.Id == 1 && !first.HasLoss() && first.SourceID == testCase.expectedSourceID,
							"the plan begins with %+v, expected partition 1 without a loss, and source %d", first, testCase.expectedSourceID)
					}
					// The timeout interrupts the run.
					_ = unsaferecovery.NewRunner(s.Admin).RecoverPartitions(s.Control.NewTimeoutContext(3*time.Second), plan)
				}
				s.SleepFor(sim.SettleDuration)
				s.Network.RemoveFilter(cut)
				s.RecoverPartitions(testCase.lostNodeIDs...)
				err := s.WaitForTask("commit", commit)
				s.Require(errors.As(err, new(*client.AbortedError)), "the commit returned %v, expected an abort", err)
				s.RequireValue(s.Store, sim.FirstKey, "")
				s.RequireValue(s.Store, sim.SecondKey, "")
				for _, nodeID := range testCase.lostNodeIDs {
					s.GetMachine(nodeID).RestartFrom(sim.NewDiskImage())
				}
			})
		})
	}
}

// Partition 1 awaits the lost node 1, and nothing shows whether partition 2 has resumed.
func TestRecoveryIsRefusedWhileAllReplicasOfAnotherPartitionAreSilent(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		for _, m := range s.Machines {
			m.CrashProcess(sim.CrashKill)
		}
		for _, m := range s.Machines[1:3] {
			m.StartProcess()
		}
		s.SleepFor(sim.SettleDuration)
		_, err := unsaferecovery.NewRunner(s.Admin).PlanRecovery(s.NewContext(), []uint64{1})
		s.Require(err != nil, "PlanRecovery succeeded, expected a refusal")
		for _, m := range s.Machines[3:] {
			m.StartProcess()
		}
		s.SleepFor(sim.SettleDuration)
		s.RecoverPartitions(1)
		s.GetMachine(1).RestartFrom(sim.NewDiskImage())
	})
}

// Node 4 may have missed an unsafe recovery of partition 2 from node 5 or 6.
func TestRecoveryIsRefusedWhileLeaderlessPartitionHasSilentReplica(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		for _, m := range s.Machines {
			m.CrashProcess(sim.CrashKill)
		}
		for _, m := range s.Machines[1:4] {
			m.StartProcess()
		}
		s.SleepFor(sim.SettleDuration)
		_, err := unsaferecovery.NewRunner(s.Admin).PlanRecovery(s.NewContext(), []uint64{1})
		s.Require(err != nil, "PlanRecovery succeeded, expected a refusal")
		for _, m := range s.Machines[4:] {
			m.StartProcess()
		}
		s.SleepFor(sim.SettleDuration)
		s.RecoverPartitions(1)
		s.GetMachine(1).RestartFrom(sim.NewDiskImage())
	})
}
