package recovery

import (
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// demoteNodes4And5 leaves both partitions with the voters 1 to 3.
func demoteNodes4And5(s *sim.Script) {
	s.GetMachine(4).CrashProcess(sim.CrashKill)
	s.GetMachine(5).CrashProcess(sim.CrashKill)
	s.WaitForVoterCount(1, 3)
	s.WaitForVoterCount(2, 3)
}

// startUnacknowledgedPayment requires that a payment on both partitions does not end for a while.
func startUnacknowledgedPayment(s *sim.Script) *sim.Future {
	payment := s.Control.StartTask(func() error {
		return s.Store.Apply(s.NewContext(), client.Put(sim.FirstKey, []byte("paid")), client.Put(sim.SecondKey, []byte("paid")))
	})
	s.SleepFor(2 * sim.SettleDuration)
	s.Require(!payment.IsDone, "the payment has returned %v, expected it to wait for a majority of the replicas", payment.Err)
	return payment
}

func TestTwoOfFiveReplicasServeOnlyWithAnyThird(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewFiveVoterConfig(), func(s *sim.Script) {
		demoteNodes4And5(s)
		s.GetMachine(3).CrashProcess(sim.DrawElement(s.Scheduler, sim.CrashKill, sim.CrashPowerLoss))
		payment := startUnacknowledgedPayment(s)
		overview, err := s.Admin.GetOverview(s.NewContext(), &api.GetNodeStatus{})
		s.RequireSuccess("get the overview", err)
		s.Require(overview.Partitions[0].State == admin.PartitionUnavailable, "partition 1 is %s, expected unavailable", overview.Partitions[0].State)
		s.GetMachine(uint64(s.DrawInt(3, 5))).StartProcess()
		s.RequireSuccess("pay", s.WaitForTask("the payment", payment))
		s.RequireValue(s.Store, sim.FirstKey, "paid")
	})
}

// Node 3 answers its pings, so only the count of copies can tell. A read must not reveal the entry either.
func TestResponsesWaitForThirdCopyAcrossSwitch(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewFiveVoterConfig(), func(s *sim.Script) {
		demoteNodes4And5(s)
		cut := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool { return p.To == 3 && message.GetRaft() != nil })
		put := s.Control.StartTask(func() error { return s.Store.Put(s.NewContext(), sim.FirstKey, []byte("paid")) })
		s.SleepFor(100 * time.Millisecond)
		s.StartTransfer(1, 2)
		value, _, err := s.Store.Get(s.Control.NewTimeoutContext(sim.FailoverTimeout), sim.FirstKey)
		s.Require(!put.IsDone && err != nil, "the put has ended (%t) or the get has returned %q, expected both to wait", put.IsDone, value)
		s.Network.RemoveFilter(cut)
		s.RequireSuccess("put", s.WaitForTask("the put", put))
	})
}

func TestRecoveryResumesTwoOfFiveReplicasWithoutLoss(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewFiveVoterConfig(), func(s *sim.Script) {
		demoteNodes4And5(s)
		s.PutValue(sim.FirstKey, "paid")
		s.GetMachine(3).CrashProcess(sim.CrashKill)
		s.SleepFor(s.DrawDuration(time.Second, sim.SettleDuration))
		s.Require(!s.RecoverPartitions(3, 4, 5).HasLoss(), "the plan has a loss, expected none")
		s.RequireValue(s.Store, sim.FirstKey, "paid")
		s.PutValue(sim.SecondKey, "paid")
		s.WipeDisks(3, 4, 5)
	})
}

func TestResumedPartitionWaitsForCopiesOnRunningNodes(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.WipeDisks(2, 3)
		s.RequireLossReported(sim.FirstKey)
		cut := s.DropPeerMessages(func(_ *sim.Packet, message *peerpb.PeerMessage) bool {
			return message.GetSnapshotOffer() != nil && message.PartitionId == 1
		})
		s.RecoverPartitions()
		s.RequireValue(s.Store, sim.FirstKey, "")
		s.SleepFor(sim.SettleDuration)
		put := s.Control.StartTask(func() error { return s.Store.Put(s.NewContext(), sim.FirstKey, []byte("paid")) })
		s.SleepFor(sim.SettleDuration)
		s.Require(!put.IsDone, "the put has returned %v, expected it to wait for a second copy", put.Err)
		refusal := s.GetReplicaStatus(1, 1).WriteRefusal
		s.Require(strings.Contains(refusal, "nodes [2 3]"), "the leader gives the reason %q, expected one that names nodes 2 and 3", refusal)
		s.Network.RemoveFilter(cut)
		s.RequireSuccess("put", s.WaitForTask("the put", put))
	})
}

// The exhausted voter would drop the appends as a learner, so no delete could be acknowledged.
func TestThirdCopyOnExhaustedDiskKeepsItsVote(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewFiveVoterConfig(), func(s *sim.Script) {
		demoteNodes4And5(s)
		s.SetDisksFull(true, false, 3)
		s.SleepFor(sim.SettleDuration)
		s.RequireSuccess("delete", s.Store.Delete(s.NewContext(), sim.FirstKey))
		s.SetDisksFull(false, false, 3)
	})
}

// Only node 2 reaches three replicas. The link is cut before, or after, the demotions of nodes 4 and 5.
func TestThreeOfFiveServeBesideCutLinkOfLeader(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{time.Second, sim.SettleDuration} {
		sim.RunScript(t, sim.NewFiveVoterConfig(), func(s *sim.Script) {
			s.GetMachine(4).CrashProcess(sim.CrashKill)
			s.GetMachine(5).CrashProcess(sim.CrashKill)
			s.SleepFor(delay)
			cut := s.CutLink(1, 3)
			s.RequireMaxDuration("the put", sim.SettleDuration, func() { s.PutValue(sim.FirstKey, "paid") })
			s.Network.RemoveFilter(cut)
		})
	}
}

// An exhausted learner drops appends, so it gets its vote back unless it is too far behind for its disk.
func TestExhaustedLearnerProvidesThirdCopyOfDeletes(t *testing.T) {
	t.Parallel()
	for _, valueCount := range []int{1, 40} {
		sim.RunScript(t, sim.NewFiveVoterConfig(), func(s *sim.Script) {
			s.SetDisksFull(true, false, 4, 5)
			s.WaitForVoterCount(1, 3)
			for range valueCount {
				s.PutValue(sim.FirstKey, strings.Repeat("v", 500_000))
			}
			s.GetMachine(3).CrashProcess(sim.CrashKill)
			s.SleepFor(sim.SettleDuration)
			if valueCount == 1 {
				s.RequireSuccess("delete", s.Store.Delete(s.NewContext(), sim.FirstKey))
				s.RequireValue(s.Store, sim.FirstKey, "")
			} else {
				s.Require(s.GetReplicaStatus(1, 1).CommitBlocker != "", "the leader reports no blocker, expected the learners to be too far behind")
			}
			s.SetDisksFull(false, false, 4, 5)
		})
	}
}

// Expected to fail: four of five replicas run, so a delete must succeed. The catch-up would take a learner's last space.
func TestKnownIssueLaggingExhaustedLearnersSupplyNoThirdCopy(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewFiveVoterConfig(), 1, func(s *sim.Script) {
		s.SetDisksFull(true, false, 4, 5)
		s.WaitForVoterCount(1, 3)
		for range 40 {
			s.PutValue(sim.FirstKey, strings.Repeat("v", 500_000))
		}
		s.GetMachine(3).CrashProcess(sim.CrashKill)
		err := s.Store.Delete(s.Control.NewTimeoutContext(2*sim.SettleDuration), sim.FirstKey)
		s.ExpectKnownIssue(err != nil, err)
		s.SetDisksFull(false, false, 4, 5)
	})
}
