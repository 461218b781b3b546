package sim

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
)

// Expected to fail: the partition must stop and report that its replicas hold different commits.
func TestKnownIssueOldDisksWithSlowClocksLoseCommitAfterResumption(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		key := []byte("b")
		restoreCopies := s.commitAfterCopies()
		s.wipeDisks(2, 3)
		s.acceptReportedLoss()
		s.getMachine(1).crashProcess(crashKill)
		s.getMachine(2).clockOffset, s.getMachine(3).clockOffset = -time.Hour, -time.Hour
		restoreCopies()
		s.sleepFor(2 * time.Second)
		s.store = s.control.connectClient(s.getClientConfig())
		s.putValue(key, "lost")
		s.sleepFor(time.Second)
		s.getMachine(1).startProcess()
		s.waitUntilHealthy()
		value, found, err := s.store.Get(s.newContext(), key)
		s.expectKnownIssue(err == nil && !found, []any{value, err})
	})
}

// Expected to fail: the read must return client.ErrSnapshotExpired. The renewal of a client of
// format version 1 or 2 equals its first pin.
func TestKnownIssueSnapshotOfReleasedClientReadsLostRange(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		var renewal *api.Request
		s.network.addFilter(false, func(p *packet) bool {
			if request, _ := p.message.(*api.Request); request.GetPin() != nil {
				renewal = &api.Request{PartitionId: 1, RangeGeneration: 1, Body: &api.Request_Pin{Pin: proto.CloneOf(request.GetPin())}}
			}
			return false
		})
		s.getMachine(1).crashProcess(crashKill)
		s.transferLeader(1, 2)
		s.transferLeader(2, 2)
		s.getMachine(2).clockOffset = time.Hour
		s.commitPair(firstKey, secondKey, "lost")
		snapshot, err := s.store.OpenSnapshot(s.newContext(), nil, nil)
		s.requireSuccess("open a snapshot", err)
		defer snapshot.Close()
		s.requireValue(snapshot, firstKey, "lost")
		s.getMachine(2).clockOffset = 0
		s.recoverFromNode1()
		for _, m := range s.machines {
			m.clockOffset = time.Hour
		}
		_, err = s.callNode(1, renewal)
		s.requireSuccess("renew", err)
		value, found, err := snapshot.Get(s.newContext(), firstKey)
		s.expectKnownIssue(err == nil && !found, []any{value, err})
	})
}
