package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// The record in the snapshot's range lists partition 2, and only that one's record lists partition 4.
func TestCutIncludesCommitWhoseTimestampComesFromUnlistedChild(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		laterKey := []byte("g")
		s.splitAtKey(laterKey)
		s.transferLeader(3, 3)
		s.requireValue(s.store, laterKey, "")
		s.splitAtKey([]byte("t"))
		reader := s.control.connectClient(s.getClientConfig())
		s.getMachine(2).clockOffset = time.Hour
		s.requireSuccess("advance the child's clock", reader.Put(s.newContext(), secondKey, nil))
		s.getMachine(2).clockOffset = 0
		outcomes := s.network.addFilter(true, func(p *packet) bool {
			request, _ := p.message.(*api.Request)
			return request.GetFinish() != nil
		})
		cuts := s.network.addFilter(true, func(p *packet) bool {
			message, _ := p.message.(*peerpb.PeerMessage)
			return message.GetCall().GetRequest().GetCut() != nil
		})
		var snapshot *client.Snapshot
		opening := s.control.startTask(func() (err error) {
			snapshot, err = reader.OpenSnapshot(s.newContext(), nil, []byte("m"))
			return err
		})
		s.sleepFor(100 * time.Millisecond)
		s.requireSuccess("pay", s.store.Apply(s.newContext(), client.Put(firstKey, []byte("new")), client.Put(secondKey, []byte("new"))))
		s.putValue(laterKey, "new")
		s.network.removeFilter(cuts)
		s.requireSuccess("open a snapshot", s.waitForTask("OpenSnapshot", opening))
		defer snapshot.Close()
		s.network.removeFilter(outcomes)
		s.requireValue(snapshot, laterKey, "new")
		s.requireValue(snapshot, firstKey, "new")
	})
}
