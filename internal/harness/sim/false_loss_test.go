package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
)

// The survey waits for the paused leader, and the move falls between its statuses and its routes.
func TestMoveDuringSurveyIsNoLoss(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		s.transferLeader(1, 1)
		s.putValue(firstKey, "acknowledged")
		s.getMachine(1).process.isPaused = true
		votes := s.dropPeerMessages(func(_ *packet, message *api.PeerMessage) bool { return message.PartitionId == 1 })
		s.sleepFor(2 * time.Second)
		var plan *admin.RecoveryPlan
		planning := s.control.startTask(func() (err error) {
			plan, err = s.admin.PlanRecovery(s.newContext(), []uint64{1})
			return err
		})
		s.sleepFor(100 * time.Millisecond)
		s.network.removeFilter(votes)
		_, err := s.admin.MoveReplica(s.newContext(), 1, 1, 4)
		s.requireSuccess("move", err)
		s.requireSuccess("plan the recovery", s.waitForTask("PlanRecovery", planning))
		s.require(!plan.HasLoss(), "the plan has a loss, expected none")
		s.getMachine(1).process.resumeExecution()
	})
}

// Expected to fail: both survivors have logged the split, so the loss of the leader loses no commit.
func TestKnownIssueUnappliedSplitIsReportedAsLoss(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		childKey := []byte("d")
		s.transferLeader(1, 1)
		s.putValue(childKey, "acknowledged")
		s.sleepFor(time.Second)
		hasSentSplit := false
		cut := s.dropPeerMessages(func(p *packet, message *api.PeerMessage) bool {
			isSplit := message.PartitionId == 1 && len(message.GetRaft().GetEntries()) > 0
			hasSentSplit = hasSentSplit || isSplit
			return p.from == 1 && message.PartitionId != 0 && hasSentSplit && !isSplit
		})
		_, _ = s.admin.SplitPartition(s.control.newTimeoutContext(100*time.Millisecond), childKey) // The child has no quorum.
		s.sleepFor(500 * time.Millisecond)
		for _, m := range s.machines[1:] {
			m.crashProcess(crashKill)
			m.startProcess()
		}
		s.sleepFor(2 * time.Second)
		s.getMachine(1).crashProcess(crashKill)
		s.sleepFor(settleDuration)
		s.network.removeFilter(cut)
		hasLoss := s.recoverPartitions(1).HasLoss()
		s.expectKnownIssue(hasLoss, hasLoss)
		s.requireValue(s.store, childKey, "acknowledged")
		s.getMachine(1).restartFrom(newDiskImage())
	})
}
