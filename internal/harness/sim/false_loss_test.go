package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// The survey waits for the paused leader, and the move falls between its statuses and its routes.
func TestMoveDuringSurveyIsNoLoss(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		s.transferLeader(1, 1)
		s.putValue(firstKey, "acknowledged")
		s.getMachine(1).process.isPaused = true
		votes := s.dropPeerMessages(func(_ *packet, message *peerpb.PeerMessage) bool { return message.PartitionId == 1 })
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

// crashFollowersWithUnappliedSplit lets only node 1 apply a split at childKey that all nodes have logged.
// It restarts the followers, and returns the filter that delays the commit index.
func (s *script) crashFollowersWithUnappliedSplit(childKey []byte) (cut *filter) {
	s.transferLeader(1, 1)
	s.putValue(childKey, "acknowledged")
	s.sleepFor(time.Second)
	hasSentSplit := false
	cut = s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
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
	return cut
}

// Expected to fail: both survivors have logged the split, so the loss of the leader loses no commit.
func TestKnownIssueUnappliedSplitIsReportedAsLoss(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		childKey := []byte("d")
		cut := s.crashFollowersWithUnappliedSplit(childKey)
		s.getMachine(1).crashProcess(crashKill)
		s.sleepFor(settleDuration)
		s.network.removeFilter(cut)
		hasLoss := s.recoverPartitions(1).HasLoss()
		s.expectKnownIssue(hasLoss, hasLoss)
		s.requireValue(s.store, childKey, "acknowledged")
		s.getMachine(1).restartFrom(newDiskImage())
	})
}

// The survivors start from the same disks as in the test above, but these lack a later commit.
func TestOldDisksWithUnappliedSplitAreReportedAsLoss(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		childKey := []byte("d")
		cut := s.crashFollowersWithUnappliedSplit(childKey)
		images := []*diskImage{s.copyDisk(2), s.copyDisk(3)}
		// The old disks would repeat the term of an election in the other partitions.
		elections := s.dropPeerMessages(func(_ *packet, message *peerpb.PeerMessage) bool {
			return message.PartitionId == 2 || message.PartitionId == api.MetadataPartitionID
		})
		s.network.removeFilter(cut)
		s.putValue(childKey, "lost")
		s.sleepFor(2 * time.Second)
		for _, m := range s.machines {
			m.crashProcess(crashKill)
		}
		s.network.removeFilter(elections)
		for index, m := range s.machines[1:] {
			m.restartFrom(images[index])
		}
		s.sleepFor(settleDuration)
		s.require(s.recoverPartitions(1).HasLoss(), "the plan has no loss, expected one")
		s.requireValue(s.store, childKey, "acknowledged")
		s.getMachine(1).restartFrom(newDiskImage())
	})
}
