package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// A payment prepares in the snapshot's range before the hold, and outside it only after a later commit.
func TestCutExcludesPaymentThatPreparesOutsideItsRangeAfterTheCut(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		debitKey := []byte("g")
		s.splitAtKey(debitKey)
		s.transferLeader(3, 3)
		s.getMachine(3).clockOffset = time.Hour
		s.putValue(debitKey, "old")
		s.getMachine(3).clockOffset = 0
		cuts := s.network.addFilter(true, func(p *packet) bool {
			message, _ := p.message.(*peerpb.PeerMessage)
			return message.GetCall().GetRequest().GetCut() != nil
		})
		prepares := s.network.addFilter(true, func(p *packet) bool {
			request, _ := p.message.(*api.Request)
			return request.GetPartitionId() == 2 && request.GetCommit() != nil
		})
		reader := s.control.connectClient(s.getClientConfig())
		var snapshot *client.Snapshot
		opening := s.control.startTask(func() (err error) {
			snapshot, err = reader.OpenSnapshot(s.newContext(), nil, []byte("m"))
			return err
		})
		s.sleepFor(100 * time.Millisecond)
		payment := s.control.startTask(func() error {
			return s.store.Apply(s.newContext(), client.Put(firstKey, []byte("new")), client.Put(secondKey, []byte("new")))
		})
		s.sleepFor(30 * time.Millisecond)
		s.network.removeFilter(cuts)
		s.requireSuccess("open a snapshot", s.waitForTask("OpenSnapshot", opening))
		defer snapshot.Close()
		s.putValue(debitKey, "new")
		s.network.removeFilter(prepares)
		s.requireSuccess("pay", s.waitForTask("the payment", payment))
		s.requireValue(snapshot, debitKey, "old")
		s.requireValue(snapshot, firstKey, "")
	})
}

func TestHeldCommitIsNotWounded(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		older := s.store.Begin()
		s.requireSuccess("start the older transaction", older.Put(s.newContext(), []byte("b"), nil))
		s.sleepFor(time.Second)
		releases := s.network.addFilter(true, func(p *packet) bool {
			message, _ := p.message.(*peerpb.PeerMessage)
			return message.GetCall().GetRequest().GetCut().GetStep() == api.CutStep_CUT_STEP_RELEASE
		})
		opening := s.control.startTask(func() error {
			_, err := s.openSnapshotsUntil(s.now + 1)
			return err
		})
		s.sleepFor(40 * time.Millisecond)
		held := s.control.startTask(func() error { return s.store.Begin().Commit(s.newContext(), client.Put(firstKey, nil)) })
		s.sleepFor(5 * time.Millisecond)
		s.requireSuccess("commit the older transaction", older.Commit(s.newContext(), client.Put(firstKey, nil)))
		s.requireSuccess("commit the held transaction", s.waitForTask("the held commit", held))
		s.network.removeFilter(releases)
		s.requireSuccess("open a snapshot", s.waitForTask("OpenSnapshot", opening))
	})
}
