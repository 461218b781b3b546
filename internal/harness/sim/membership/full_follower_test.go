package membership

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func setEnginesBacklogged(s *sim.Script, isBacklogged bool, nodeIDs ...uint64) {
	for _, id := range nodeIDs {
		s.GetMachine(id).Disk.IsBacklogged = isBacklogged
	}
}

// repeatDelete returns the first error of more deletes than a leader needs to notice a follower's backlog.
func repeatDelete(s *sim.Script) error {
	for range 5 {
		if err := s.Store.Delete(s.Control.NewTimeoutContext(2*time.Second), sim.FirstKey); err != nil {
			return err
		}
	}
	return nil
}

func requireDelayedDeletes(s *sim.Script) {
	err := repeatDelete(s)
	s.Require(client.IsRetryable(err), "the deletes returned %v, expected a retryable error", err)
}

func TestDeletesWaitForBackloggedMajorityOfFullFollowers(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.SetDisksFull(true, true, 2, 3)
		waitUntilWritesAreRefused(s)
		s.RequireMaxDuration("deletes without a backlog", 100*time.Millisecond, func() { s.RequireSuccess("delete", repeatDelete(s)) })
		setEnginesBacklogged(s, true, 2, 3)
		requireDelayedDeletes(s)
		s.SleepFor(time.Minute)
		requireDelayedDeletes(s)
		s.RequireValue(s.Store, sim.FirstKey, "")

		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.RequireValue(s.Store, sim.FirstKey, "")
		requireDelayedDeletes(s)
		setEnginesBacklogged(s, false, 2, 3)
		s.RequireSuccess("delete after the backlog", repeatDelete(s))
		s.SetDisksFull(false, false, 2, 3)
	})
}

func TestDeletesWaitForOneBackloggedFollowerUntilTimeout(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.SetDisksFull(true, true, 3)
		setEnginesBacklogged(s, true, 3)
		s.SleepFor(time.Second)
		requireDelayedDeletes(s)
		s.RequireMaxDuration("a commit with a put", 100*time.Millisecond, func() {
			s.RequireSuccess("apply", s.Store.Apply(s.NewContext(), client.Delete(sim.FirstKey), client.Put([]byte("b"), nil)))
		})
		s.SleepFor(time.Minute)
		s.RequireSuccess("delete after the timeout", repeatDelete(s))
		setEnginesBacklogged(s, false, 3)
		s.SetDisksFull(false, false, 3)
	})
}

// The demotion of node 2 could commit only with the acknowledgement of node 3.
func TestExhaustedVoterIsNotDemotedWhileAnotherNeedsSnapshot(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.Settings.ReplicaLogBytes, config.Settings.RetainedLogBytes = 200, 0
	sim.RunScript(t, config, func(s *sim.Script) {
		cut := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			return p.To == 3 && message.PartitionId == 1 && (message.GetSnapshotOffer() != nil || len(message.GetRaft().GetEntries()) > 0)
		})
		for range 20 {
			s.PutValue(sim.FirstKey, "fills the log")
		}
		s.SleepFor(time.Second)
		s.SetDisksFull(true, false, 2)
		s.SleepFor(time.Second)
		s.RequireSuccess("delete", repeatDelete(s))
		requireDiskFull(s, "a put", s.Store.Put(s.NewContext(), sim.FirstKey, nil))
		s.SetDisksFull(false, false, 2)
		s.Network.RemoveFilter(cut)
	})
}

// Node 2 stays a voter while node 3 catches up from the log, so puts would take its last space.
func TestPutsAreRefusedWhileDemotionAwaitsSlowVoter(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.Settings.ReplicaLogBytes, config.Settings.RetainedLogBytes = 200, 1<<20
	sim.RunScript(t, config, func(s *sim.Script) {
		cut := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			return p.To == 3 && message.PartitionId == 1 && len(message.GetRaft().GetEntries()) > 0
		})
		for range 20 {
			s.PutValue(sim.FirstKey, "fills the log")
		}
		s.SleepFor(time.Second)
		s.SetDisksFull(true, false, 2)
		s.SleepFor(time.Second)
		requireDiskFull(s, "a put", s.Store.Put(s.NewContext(), sim.FirstKey, nil))
		s.RequireSuccess("delete", repeatDelete(s))
		s.Network.RemoveFilter(cut)
		s.SleepFor(3 * time.Second)
		s.PutValue(sim.FirstKey, "after the demotion")
		s.SetDisksFull(false, false, 2)
	})
}

func TestDeletesWaitForSlowVoterThatPutsAwait(t *testing.T) {
	t.Parallel()
	const linkBytesPerSecond, keyBytes = 1 << 20, 4000
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		var deletes []client.Operation
		for index := range 16 {
			deletes = append(deletes, client.Delete(fmt.Appendf(nil, "a%0*d", keyBytes, index)))
		}
		limit, endTime := s.LimitEntryRate(3, linkBytesPerSecond), s.Now+15*time.Second
		deleter := s.Control.StartTask(func() error {
			for s.Now < endTime {
				if err := s.Store.Apply(s.NewContext(), deletes...); err != nil {
					return err
				}
				if err := s.Control.Sleep(s.NewContext(), 20*time.Millisecond); err != nil {
					return err
				}
			}
			return nil
		})
		s.SleepFor(4 * time.Second)
		s.SetDisksFull(true, false, 2)
		s.SleepFor(time.Second)
		requireDiskFull(s, "a put while node 3 is behind", s.Store.Put(s.NewContext(), sim.FirstKey, nil))
		s.SleepFor(9 * time.Second)
		s.RequireSuccess("put beside the deletes", s.Store.Put(s.NewContext(), sim.FirstKey, nil))
		s.RequireSuccess("delete", s.WaitForTask("the deletes", deleter))
		s.Network.RemoveFilter(limit)
		s.SetDisksFull(false, false, 2)
	})
}
