package commit

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestDelayedCommitIsRejectedAfterStatusAborted(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		isDelaying := true
		delay := s.Network.AddFilter(true, func(p *sim.Packet) bool { return isDelaying && sim.ClassifyMessage(p.Message) == sim.StepCommitRequest })
		id := s.CommitWithUnknownOutcome(client.Put(sim.FirstKey, []byte("delayed")))
		isDelaying = false
		s.RequireStatus(id, client.StatusAborted)
		s.PutValue(sim.FirstKey, "later")

		// The refusal must outlast the leader that answered the query.
		s.GetMachine(1).CrashProcess(sim.CrashPowerLoss)
		s.GetMachine(1).StartProcess()
		s.WaitUntilHealthy()
		s.TransferLeader(1, 1)
		s.Network.RemoveFilter(delay)
		s.WaitForMetric("duplicate_commits")
		s.RequireValue(s.Store, sim.FirstKey, "later")
		s.RequireStatus(id, client.StatusAborted)
	})
}

func TestLostCommitResponseLeavesBothPartitionsCommitted(t *testing.T) {
	t.Parallel()
	for _, nodeID := range []uint64{1, 2} {
		t.Run(fmt.Sprintf("response of partition %d", nodeID), func(t *testing.T) {
			sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
				loss := s.Network.AddFilter(false, func(p *sim.Packet) bool { return p.From == nodeID && p.To == sim.ControlHostID })
				id := s.CommitWithUnknownOutcome(client.Put(sim.FirstKey, []byte("debit")), client.Put(sim.SecondKey, []byte("credit")))
				s.Network.RemoveFilter(loss)
				s.RequireValue(s.Store, sim.SecondKey, "credit")
				s.RequireValue(s.Store, sim.FirstKey, "debit")
				s.RequireStatus(id, client.StatusCommitted)
			})
		})
	}
}

func TestCommitResentToNewLeaderAppliesOnce(t *testing.T) {
	t.Parallel()
	testCases := []struct {
		response sim.Step
		keys     [][]byte
	}{
		{sim.StepCommittedResponse, [][]byte{sim.FirstKey}},
		{sim.StepPreparedResponse, [][]byte{sim.FirstKey, sim.SecondKey}},
	}
	for _, testCase := range testCases {
		t.Run(string(testCase.response), func(t *testing.T) {
			sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
				var operations []client.Operation
				for _, key := range testCase.keys {
					operations = append(operations, client.Add(key, 1))
				}
				s.CrashAtStep(testCase.response, 1, sim.CrashKill)
				s.RequireSuccess("commit", s.Store.Begin().Commit(s.NewContext(), operations...))
				s.WaitForMetric("duplicate_commits")
				for _, key := range testCase.keys {
					s.RequireValue(s.Store, key, "1")
				}
			})
		})
	}
}

func TestNewLeaderOrdersWritesAfterEarlierSnapshotRead(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.PutValue(sim.FirstKey, "old")
		// Partition 2 gives the snapshot a timestamp far above the other nodes' clocks.
		s.GetMachine(2).ClockOffset = time.Hour
		s.PutValue(sim.SecondKey, "ahead")
		s.GetMachine(2).ClockOffset = 0
		snapshot, err := s.Store.OpenSnapshot(s.NewContext(), nil, nil)
		s.RequireSuccess("open a snapshot", err)
		defer snapshot.Close()
		s.RequireValue(snapshot, sim.FirstKey, "old")

		s.GetMachine(1).CrashProcess(sim.CrashPowerLoss)
		writer := s.Store.Begin()
		s.RequireSuccess("commit", writer.Commit(s.NewContext(), client.Put(sim.FirstKey, []byte("new"))))
		s.Require(writer.GetCommitTimestamp() > snapshot.GetTimestamp(), "commit timestamp is %d, expected more than the read at %d",
			writer.GetCommitTimestamp(), snapshot.GetTimestamp())
		s.RequireValue(snapshot, sim.FirstKey, "old")
	})
}

func TestPausedLeaderServesNoStaleRead(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.PutValue(sim.FirstKey, "old")
		startRead := func(allowed string) *sim.Future {
			return s.Control.StartTask(func() error {
				response, _ := s.CallNode(1, &api.Request{ // Not answering is correct too.
					PartitionId: 1, RangeGeneration: 1, Body: &api.Request_Read{Read: &api.Read{Keys: [][]byte{sim.FirstKey}}},
				})
				if values := response.GetResult().GetValues(); len(values) > 0 && string(values[0].Value) != allowed {
					return fmt.Errorf("node 1 returned %q, expected %q or no value", values[0].Value, allowed)
				}
				return nil
			})
		}
		// The confirmations of the first read arrive after the second read.
		isPaused := false
		confirmations := s.Network.AddFilter(true, func(p *sim.Packet) bool { return !isPaused && p.To == 1 && p.From < sim.FirstHostID })
		firstRead := startRead("old")
		s.SleepFor(20 * time.Millisecond)
		s.Require(!firstRead.IsDone && len(confirmations.Blocked) > 0, "the first read is not waiting for its confirmations")
		leader := s.GetMachine(1).Process
		isPaused, leader.IsPaused = true, true
		cut := s.Network.AddFilter(false, func(p *sim.Packet) bool { return p.Connects([]uint64{2, 3}, []uint64{1}) })

		s.PutValue(sim.FirstKey, "new")
		secondRead := startRead("new")
		s.SleepFor(10 * time.Millisecond)
		s.Network.RemoveFilter(confirmations)
		s.SleepFor(10 * time.Millisecond)
		leader.ResumeExecution()
		s.RequireSuccess("read after the pause", s.WaitForTask("the second read", secondRead))
		s.Network.RemoveFilter(cut)
	})
}

func TestBriefClockJumpsExpireNoNewTransaction(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.Settings.Retention = 4 * time.Second
	sim.RunScript(t, config, func(s *sim.Script) {
		s.Control.ClockOffset = time.Hour
		s.PutValue(sim.FirstKey, "from the future")
		s.Control.ClockOffset = 0
		// The second jump spans the expiry of the marks that were taken in the first.
		for _, jumpDuration := range []time.Duration{500 * time.Millisecond, 2 * time.Second} {
			s.GetMachine(1).ClockOffset = time.Hour
			s.SleepFor(jumpDuration)
			s.GetMachine(1).ClockOffset = 0
			s.SleepFor(3 * time.Second)
		}
		s.PutValue(sim.FirstKey, "from the present")
	})
}
