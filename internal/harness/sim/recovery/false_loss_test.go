package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin/unsaferecovery"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// The survey waits for the paused leader, and the move falls between its statuses and its routes.
func TestMoveDuringSurveyIsNoLoss(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		s.TransferLeader(1, 1)
		s.PutValue(sim.FirstKey, "acknowledged")
		s.GetMachine(1).Process.IsPaused = true
		votes := s.DropPeerMessages(func(_ *sim.Packet, message *peerpb.PeerMessage) bool { return message.PartitionId == 1 })
		s.SleepFor(2 * time.Second)
		var plan *unsaferecovery.Plan
		planning := s.Control.StartTask(func() (err error) {
			plan, err = unsaferecovery.NewRunner(s.Admin).PlanRecovery(s.NewContext(), []uint64{1})
			return err
		})
		s.SleepFor(100 * time.Millisecond)
		s.Network.RemoveFilter(votes)
		_, err := s.Admin.MoveReplica(s.NewContext(), 1, 1, 4)
		s.RequireSuccess("move", err)
		s.RequireSuccess("plan the recovery", s.WaitForTask("PlanRecovery", planning))
		s.Require(!plan.HasLoss(), "the plan has a loss, expected none")
		s.GetMachine(1).Process.ResumeExecution()
	})
}

// crashFollowersWithUnappliedSplit lets only node 1 apply a split at ChildKey that all nodes have logged.
// It restarts the followers, and returns the filter that delays the commit index.
func crashFollowersWithUnappliedSplit(s *sim.Script, childKey []byte) (cut *sim.Filter) {
	s.TransferLeader(1, 1)
	s.PutValue(childKey, "acknowledged")
	s.SleepFor(time.Second)
	hasSentSplit := false
	cut = s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
		isSplit := message.PartitionId == 1 && len(message.GetRaft().GetEntries()) > 0
		hasSentSplit = hasSentSplit || isSplit
		return p.From == 1 && message.PartitionId != 0 && hasSentSplit && !isSplit
	})
	_, _ = s.Admin.SplitPartition(s.Control.NewTimeoutContext(100*time.Millisecond), childKey) // The child has no quorum.
	s.SleepFor(500 * time.Millisecond)
	for _, m := range s.Machines[1:] {
		m.CrashProcess(sim.CrashKill)
		m.StartProcess()
	}
	s.SleepFor(2 * time.Second)
	return cut
}

// Expected to fail: both survivors have logged the split, so the loss of the leader loses no commit.
func TestKnownIssueUnappliedSplitIsReportedAsLoss(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		childKey := []byte("d")
		cut := crashFollowersWithUnappliedSplit(s, childKey)
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.SleepFor(sim.SettleDuration)
		s.Network.RemoveFilter(cut)
		hasLoss := s.RecoverPartitions(1).HasLoss()
		s.ExpectKnownIssue(hasLoss, hasLoss)
		s.RequireValue(s.Store, childKey, "acknowledged")
		s.GetMachine(1).RestartFrom(sim.NewDiskImage())
	})
}

// The survivors start from the same disks as in the test above, but these lack a later commit.
func TestOldDisksWithUnappliedSplitAreReportedAsLoss(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		childKey := []byte("d")
		cut := crashFollowersWithUnappliedSplit(s, childKey)
		images := []*sim.DiskImage{s.CopyDisk(2), s.CopyDisk(3)}
		// The old disks would repeat the term of an election in the other partitions.
		elections := s.DropPeerMessages(func(_ *sim.Packet, message *peerpb.PeerMessage) bool {
			return message.PartitionId == 2 || message.PartitionId == api.MetadataPartitionID
		})
		s.Network.RemoveFilter(cut)
		s.PutValue(childKey, "lost")
		s.SleepFor(2 * time.Second)
		for _, m := range s.Machines {
			m.CrashProcess(sim.CrashKill)
		}
		s.Network.RemoveFilter(elections)
		for index, m := range s.Machines[1:] {
			m.RestartFrom(images[index])
		}
		s.SleepFor(sim.SettleDuration)
		s.Require(s.RecoverPartitions(1).HasLoss(), "the plan has no loss, expected one")
		s.RequireValue(s.Store, childKey, "acknowledged")
		s.GetMachine(1).RestartFrom(sim.NewDiskImage())
	})
}
