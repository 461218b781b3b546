package membership

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// backlogDuration is about how long node 3 needs for its backlog after returnWithBacklog.
const backlogDuration = 20 * time.Second

// returnWithBacklog keeps node 3 away until it is demoted from partition 1, which node 1
// leads. It returns shortly after endAbsence, with the filter that slows the catch-up.
func returnWithBacklog(s *sim.Script, endAbsence func()) *sim.Filter {
	s.RunCatchUpLoad(sim.SettleDuration)
	s.TransferLeader(1, 1)
	s.WaitForVoterCount(1, 2)
	s.PutValue(sim.FirstKey, "during the absence")
	limit := s.LimitEntryRate(3, int(sim.CatchUpLogRate*sim.SettleDuration/backlogDuration))
	endAbsence()
	s.SleepFor(time.Second)
	return limit
}

func restartWithBacklog(s *sim.Script) *sim.Filter {
	s.StopReplica()
	return returnWithBacklog(s, s.GetMachine(3).StartProcess)
}

func TestPartitionResumesAfterCrashDuringCatchUp(t *testing.T) {
	t.Parallel()
	returns := map[string]func(*sim.Script) *sim.Filter{
		"restart": restartWithBacklog,
		"pause": func(s *sim.Script) *sim.Filter {
			s.GetMachine(3).Process.IsPaused = true
			return returnWithBacklog(s, s.GetMachine(3).Process.ResumeExecution)
		},
	}
	for returnName, returnNode := range returns {
		for crashName, crashedID := range map[string]uint64{"leader": 1, "follower": 2} {
			t.Run(returnName+", then the "+crashName+" crashes", func(t *testing.T) {
				sim.RunScript(t, sim.NewCatchUpConfig(), func(s *sim.Script) {
					limit := returnNode(s)
					s.GetMachine(crashedID).CrashProcess(sim.CrashKill)
					s.RequireSuccess("write", s.Store.Put(s.Control.NewTimeoutContext(2*backlogDuration), []byte("b"), nil))
					s.RequireValue(s.Store, sim.FirstKey, "during the absence")
					s.Network.RemoveFilter(limit)
					s.WaitForVoterCount(1, 2)
					s.GetMachine(crashedID).StartProcess()
				})
			})
		}
	}
}

func TestLaggingVoterDelaysNoCommitAndAllowsNoDrain(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewCatchUpConfig(), func(s *sim.Script) {
		limit := restartWithBacklog(s)
		for _, leaderID := range []uint64{2, 1} {
			s.TransferLeader(1, leaderID)
			s.RequireMaxDuration("a write", 50*time.Millisecond, func() { s.PutValue(sim.FirstKey, "during the catch-up") })
			s.SleepFor(3 * time.Second)
			lagging := s.GetReplicaStatus(1, leaderID).LaggingVoters
			s.Require(slices.Equal(lagging, []uint64{3}), "leader %d reports the lagging voters %v, expected [3]", leaderID, lagging)
			err := s.Admin.Drain(s.NewContext(), 1)
			s.Require(err != nil && strings.Contains(err.Error(), "partition 1 its majority"), "the drain returned %v, expected a refusal", err)
		}
		s.Network.RemoveFilter(limit)
		s.WaitUntilHealthy()
		s.RequireSuccess("drain", s.Admin.Drain(s.NewContext(), 1))
		s.RequireSuccess("undrain", s.Admin.Undrain(s.NewContext(), 1))
	})
}

// A paused node has no recovery, whose floor would show its backlog.
func TestResumedVoterIsRecoveringUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewCatchUpConfig(), func(s *sim.Script) {
		s.GetMachine(3).Process.IsPaused = true
		limit := returnWithBacklog(s, s.GetMachine(3).Process.ResumeExecution)
		s.SleepFor(3 * time.Second)
		status := s.GetReplicaStatus(1, 3)
		s.Require(status.State == api.ReplicaState_REPLICA_STATE_RECOVERING && status.Route.Partition.HasVoter(3), "node 3 reports %v, expected a recovering voter", status)
		s.Network.RemoveFilter(limit)
	})
}

// A pending demotion would ignore the voter that has returned, and wait for the lagging one.
func TestSecondAbsenceEndsStallBeforeCatchUp(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewCatchUpConfig(), func(s *sim.Script) {
		limit := restartWithBacklog(s)
		s.GetMachine(2).CrashProcess(sim.CrashKill)
		s.SleepFor(sim.SettleDuration)
		s.GetMachine(2).StartProcess()
		s.RequireMaxDuration("a write", 2*time.Second, func() { s.PutValue(sim.FirstKey, "after the second absence") })
		s.Network.RemoveFilter(limit)
	})
}

func TestOldDiskBesideLaggingVoterLosesNothing(t *testing.T) {
	t.Parallel()
	for name, nodeID := range map[string]uint64{"leader": 1, "follower": 2, "lagging voter": 3} {
		t.Run(name, func(t *testing.T) {
			sim.RunScript(t, sim.NewCatchUpConfig(), func(s *sim.Script) {
				old := s.GetMachine(nodeID).Image.DrawCrashImage(s.Scheduler)
				limit := restartWithBacklog(s)
				s.PutValue(sim.FirstKey, "acknowledged")
				s.GetMachine(nodeID).RestartFrom(old)
				s.SleepFor(time.Second)
				s.Network.RemoveFilter(limit)
				s.RequireValue(s.Store, sim.FirstKey, "acknowledged")
			})
		})
	}
}

// Node 2 has the promotion in its log, and only its directory knows that it has committed.
func TestOperatorResumesPartitionWhoseFollowerMissedCommitOfPromotion(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewCatchUpConfig(), func(s *sim.Script) {
		s.StopReplica()
		omission := omitChangeTerms(s)
		var cut *sim.Filter
		limit := returnWithBacklog(s, func() {
			commitIndex := s.GetReplicaStatus(1, 1).AppliedIndex
			cut = s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
				return p.To == 2 && message.PartitionId == 1 && message.GetRaft() != nil && sim.DecodeRaftMessage(message).GetCommit() > commitIndex
			})
			s.GetMachine(3).StartProcess()
		})
		s.Require(s.GetReplicaStatus(1, 2).Route.Partition.HasVoter(3), "node 2 has not heard of the promotion")
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.SleepFor(sim.SettleDuration)
		s.Network.RemoveFilter(cut)
		s.Network.RemoveFilter(limit)
		detail := s.GetReplicaStatus(1, 2).GetDetail()
		s.Require(strings.Contains(detail, "partition recover --lost-nodes 1"), "the detail is %q, expected it to name the command", detail)
		s.Require(!s.RecoverPartitions(1).HasLoss(), "the plan has a loss, expected none")
		s.RequireValue(s.Store, sim.FirstKey, "during the absence")
		s.Network.RemoveFilter(omission)
		s.GetMachine(1).RestartFrom(sim.NewDiskImage())
	})
}
