package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// demotionWaitDuration exceeds the absence after which a voter becomes a learner.
const demotionWaitDuration = 15 * time.Second

// Expected to fail: nodes 1 and 2 run, so the partition must serve.
func TestKnownIssueVoterFailureBeforePromotionStopsPartition(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		s.getMachine(2).crashProcess(crashKill)
		s.sleepFor(demotionWaitDuration)
		s.getMachine(2).startProcess()
		s.getMachine(3).crashProcess(crashKill)
		err := s.store.Put(s.newContext(), firstKey, nil)
		s.expectKnownIssue(err != nil && strings.Contains(err.Error(), "no majority without nodes [3]"), err)
		s.getMachine(3).startProcess()
	})
}

// Expected to fail: the command that the status of partition 1 suggests must be accepted.
func TestKnownIssueSuggestedRecoveryIsRefusedDuringSecondOutage(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		for _, m := range s.machines {
			m.crashProcess(crashKill)
		}
		for _, nodeID := range []uint64{2, 3, 4, 5} {
			s.getMachine(nodeID).startProcess()
		}
		s.sleepFor(demotionWaitDuration)
		detail := s.getReplicaStatus(1, 2).GetDetail()
		s.require(strings.Contains(detail, "--lost-nodes 1") && !strings.Contains(detail, "1,6"), "the status is %q, expected it to name only node 1", detail)
		_, err := s.admin.PlanRecovery(s.newContext(), []uint64{1})
		s.expectKnownIssue(err != nil && strings.Contains(err.Error(), "nodes [6] do not answer"), err)
		s.getMachine(1).startProcess()
		s.getMachine(6).startProcess()
	})
}

// Expected to fail: the deletes must wait for node 3, since puts are refused until it has caught up.
func TestKnownIssueDeletesOutpaceVoterThatPutsAwait(t *testing.T) {
	config := newScriptConfig()
	config.settings.ReplicaLogBytes, config.settings.RetainedLogBytes = 200, 1<<20
	runScriptSeeds(t, config, 1, func(s *script) {
		cut := s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
			return p.to == 3 && message.PartitionId == 1 && len(message.GetRaft().GetEntries()) > 0
		})
		for range 20 {
			s.putValue(firstKey, "fills the log")
		}
		s.setDisksFull(true, false, 2)
		for range 3 {
			s.sleepFor(time.Second)
			err := s.repeatDelete()
			s.expectKnownIssue(err == nil, err)
		}
		err := s.store.Put(s.newContext(), firstKey, nil)
		s.expectKnownIssue(errors.Is(err, client.ErrDiskFull), err)
		s.network.removeFilter(cut)
		s.setDisksFull(false, false, 2)
	})
}
