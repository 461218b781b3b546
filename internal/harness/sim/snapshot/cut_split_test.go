package snapshot

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// The record in the snapshot's range lists partition 2, and only that one's record lists partition 4.
func TestCutIncludesCommitWhoseTimestampComesFromUnlistedChild(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		laterKey := []byte("g")
		s.SplitAtKey(laterKey)
		s.TransferLeader(3, 3)
		s.RequireValue(s.Store, laterKey, "")
		s.SplitAtKey([]byte("t"))
		reader := s.Control.ConnectClient(s.GetClientConfig())
		s.GetMachine(2).ClockOffset = time.Hour
		s.RequireSuccess("advance the child's clock", reader.Put(s.NewContext(), sim.SecondKey, nil))
		s.GetMachine(2).ClockOffset = 0
		outcomes := s.Network.AddFilter(true, func(p *sim.Packet) bool {
			request, _ := p.Message.(*api.Request)
			return request.GetFinish() != nil
		})
		cuts := s.Network.AddFilter(true, func(p *sim.Packet) bool {
			message, _ := p.Message.(*peerpb.PeerMessage)
			return message.GetCall().GetRequest().GetCut() != nil
		})
		var snapshot *client.Snapshot
		opening := s.Control.StartTask(func() (err error) {
			snapshot, err = reader.OpenSnapshot(s.NewContext(), nil, []byte("m"))
			return err
		})
		s.SleepFor(100 * time.Millisecond)
		s.RequireSuccess("pay", s.Store.Apply(s.NewContext(), client.Put(sim.FirstKey, []byte("new")), client.Put(sim.SecondKey, []byte("new"))))
		s.PutValue(laterKey, "new")
		s.Network.RemoveFilter(cuts)
		s.RequireSuccess("open a snapshot", s.WaitForTask("OpenSnapshot", opening))
		defer snapshot.Close()
		s.Network.RemoveFilter(outcomes)
		s.RequireValue(snapshot, laterKey, "new")
		s.RequireValue(snapshot, sim.FirstKey, "new")
	})
}
