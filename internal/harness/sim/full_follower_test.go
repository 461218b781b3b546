package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func (s *script) setEnginesBacklogged(isBacklogged bool, nodeIDs ...uint64) {
	for _, id := range nodeIDs {
		s.getMachine(id).disk.isBacklogged = isBacklogged
	}
}

// repeatDelete returns the first error of more deletes than a leader needs to notice a follower's backlog.
func (s *script) repeatDelete() error {
	for range 5 {
		if err := s.store.Delete(s.control.newTimeoutContext(2*time.Second), firstKey); err != nil {
			return err
		}
	}
	return nil
}

func (s *script) requireDelayedDeletes() {
	err := s.repeatDelete()
	s.require(client.IsRetryable(err), "the deletes returned %v, expected a retryable error", err)
}

func TestDeletesWaitForBackloggedMajorityOfFullFollowers(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		s.setDisksFull(true, true, 2, 3)
		s.waitUntilWritesAreRefused()
		s.requireMaxDuration("deletes without a backlog", 100*time.Millisecond, func() { s.requireSuccess("delete", s.repeatDelete()) })
		s.setEnginesBacklogged(true, 2, 3)
		s.requireDelayedDeletes()
		s.sleepFor(time.Minute)
		s.requireDelayedDeletes()
		s.requireValue(s.store, firstKey, "")

		s.getMachine(1).crashProcess(crashKill)
		s.requireValue(s.store, firstKey, "")
		s.requireDelayedDeletes()
		s.setEnginesBacklogged(false, 2, 3)
		s.requireSuccess("delete after the backlog", s.repeatDelete())
		s.setDisksFull(false, false, 2, 3)
	})
}

func TestDeletesWaitForOneBackloggedFollowerUntilTimeout(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		s.setDisksFull(true, true, 3)
		s.setEnginesBacklogged(true, 3)
		s.sleepFor(time.Second)
		s.requireDelayedDeletes()
		s.requireMaxDuration("a commit with a put", 100*time.Millisecond, func() {
			s.requireSuccess("apply", s.store.Apply(s.newContext(), client.Delete(firstKey), client.Put([]byte("b"), nil)))
		})
		s.sleepFor(time.Minute)
		s.requireSuccess("delete after the timeout", s.repeatDelete())
		s.setEnginesBacklogged(false, 3)
		s.setDisksFull(false, false, 3)
	})
}

// The demotion of node 2 could commit only with the acknowledgement of node 3.
func TestExhaustedVoterIsNotDemotedWhileAnotherNeedsSnapshot(t *testing.T) {
	config := newScriptConfig()
	config.settings.ReplicaLogBytes, config.settings.RetainedLogBytes = 200, 0
	runScript(t, config, func(s *script) {
		cut := s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
			return p.to == 3 && message.PartitionId == 1 && (message.GetSnapshotOffer() != nil || len(message.GetRaft().GetEntries()) > 0)
		})
		for range 20 {
			s.putValue(firstKey, "fills the log")
		}
		s.sleepFor(time.Second)
		s.setDisksFull(true, false, 2)
		s.sleepFor(time.Second)
		s.requireSuccess("delete", s.repeatDelete())
		s.requireDiskFull("a put", s.store.Put(s.newContext(), firstKey, nil))
		s.setDisksFull(false, false, 2)
		s.network.removeFilter(cut)
	})
}

// Node 2 stays a voter while node 3 catches up from the log, so puts would take its last space.
func TestPutsAreRefusedWhileDemotionAwaitsSlowVoter(t *testing.T) {
	config := newScriptConfig()
	config.settings.ReplicaLogBytes, config.settings.RetainedLogBytes = 200, 1<<20
	runScript(t, config, func(s *script) {
		cut := s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
			return p.to == 3 && message.PartitionId == 1 && len(message.GetRaft().GetEntries()) > 0
		})
		for range 20 {
			s.putValue(firstKey, "fills the log")
		}
		s.sleepFor(time.Second)
		s.setDisksFull(true, false, 2)
		s.sleepFor(time.Second)
		s.requireDiskFull("a put", s.store.Put(s.newContext(), firstKey, nil))
		s.requireSuccess("delete", s.repeatDelete())
		s.network.removeFilter(cut)
		s.sleepFor(3 * time.Second)
		s.putValue(firstKey, "after the demotion")
		s.setDisksFull(false, false, 2)
	})
}
