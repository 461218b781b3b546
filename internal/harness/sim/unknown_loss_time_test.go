package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// Partition 1 awaits the lost node 3, and its nodes cannot learn that partition 2 has resumed.
func TestRecoveryLetsNoPartitionVoteBeforeItKnowsLossTime(t *testing.T) {
	testCases := []struct {
		name             string
		lostNodeIDs      []uint64
		expectedSourceID uint64
	}{
		{"majority in a repeated run", []uint64{3}, 0},
		{"resumption without a loss", []uint64{2, 3}, 1},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runDisjointScript(t, func(s *script) {
				s.transferLeader(1, 1)
				if testCase.expectedSourceID != 0 {
					s.getMachine(2).crashProcess(crashKill)
					s.sleepFor(settleDuration)
				}
				s.commitPair([]byte("b"), []byte("y"), "routed")
				s.sleepFor(time.Second)
				for nodeID := uint64(1); nodeID <= 3; nodeID++ {
					s.getMachine(nodeID).crashProcess(crashKill)
				}
				commit := s.control.startTask(func() error {
					return s.store.Begin().Commit(s.control.newTimeoutContext(4*time.Minute), client.Put(firstKey, []byte("debit")), client.Put(secondKey, []byte("credit")))
				})
				s.sleepFor(100 * time.Millisecond)
				s.wipeDisks(4, 5, 6)
				for nodeID := uint64(1); nodeID < testCase.lostNodeIDs[0]; nodeID++ {
					s.getMachine(nodeID).startProcess()
				}
				s.sleepFor(4 * time.Second)
				cut := s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
					return message.PartitionId == 0 && (p.from <= 3) != (p.to <= 3)
				})
				for runIndex := range 2 {
					plan := s.planRecovery(testCase.lostNodeIDs...)
					if runIndex == 0 {
						first := plan.Partitions[0]
						s.require(first.Partition.Id == 1 && !first.HasLoss() && first.SourceID == testCase.expectedSourceID,
							"the plan begins with %+v, expected partition 1 without a loss, and source %d", first, testCase.expectedSourceID)
					}
					// The timeout interrupts the run.
					_ = s.admin.RecoverPartitions(s.control.newTimeoutContext(3*time.Second), plan)
				}
				s.sleepFor(settleDuration)
				s.network.removeFilter(cut)
				s.recoverPartitions(testCase.lostNodeIDs...)
				err := s.waitForTask("commit", commit)
				s.require(errors.As(err, new(*client.AbortedError)), "the commit returned %v, expected an abort", err)
				s.requireValue(s.store, firstKey, "")
				s.requireValue(s.store, secondKey, "")
				for _, nodeID := range testCase.lostNodeIDs {
					s.getMachine(nodeID).restartFrom(newDiskImage())
				}
			})
		})
	}
}

// Partition 1 awaits the lost node 1, and nothing shows whether partition 2 has resumed.
func TestRecoveryIsRefusedWhileAllReplicasOfAnotherPartitionAreSilent(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		for _, m := range s.machines {
			m.crashProcess(crashKill)
		}
		for _, m := range s.machines[1:3] {
			m.startProcess()
		}
		s.sleepFor(settleDuration)
		_, err := s.admin.PlanRecovery(s.newContext(), []uint64{1})
		s.require(err != nil, "PlanRecovery succeeded, expected a refusal")
		for _, m := range s.machines[3:] {
			m.startProcess()
		}
		s.sleepFor(settleDuration)
		s.recoverPartitions(1)
		s.getMachine(1).restartFrom(newDiskImage())
	})
}

// Node 4 may have missed a resumption of partition 2 from node 5 or 6.
func TestRecoveryIsRefusedWhileLeaderlessPartitionHasSilentReplica(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		for _, m := range s.machines {
			m.crashProcess(crashKill)
		}
		for _, m := range s.machines[1:4] {
			m.startProcess()
		}
		s.sleepFor(settleDuration)
		_, err := s.admin.PlanRecovery(s.newContext(), []uint64{1})
		s.require(err != nil, "PlanRecovery succeeded, expected a refusal")
		for _, m := range s.machines[4:] {
			m.startProcess()
		}
		s.sleepFor(settleDuration)
		s.recoverPartitions(1)
		s.getMachine(1).restartFrom(newDiskImage())
	})
}
