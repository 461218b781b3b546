package snapshot

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// A payment prepares in the snapshot's range before the hold, and outside it only after a later commit.
func TestCutExcludesPaymentThatPreparesOutsideItsRangeAfterTheCut(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		debitKey := []byte("g")
		s.SplitAtKey(debitKey)
		s.TransferLeader(3, 3)
		s.GetMachine(3).ClockOffset = time.Hour
		s.PutValue(debitKey, "old")
		s.GetMachine(3).ClockOffset = 0
		cuts := s.Network.AddFilter(true, func(p *sim.Packet) bool {
			message, _ := p.Message.(*peerpb.PeerMessage)
			return message.GetCall().GetRequest().GetCut() != nil
		})
		prepares := s.Network.AddFilter(true, func(p *sim.Packet) bool {
			request, _ := p.Message.(*api.Request)
			return request.GetPartitionId() == 2 && request.GetCommit() != nil
		})
		reader := s.Control.ConnectClient(s.GetClientConfig())
		var snapshot *client.Snapshot
		opening := s.Control.StartTask(func() (err error) {
			snapshot, err = reader.OpenSnapshot(s.NewContext(), nil, []byte("m"))
			return err
		})
		s.SleepFor(100 * time.Millisecond)
		payment := s.Control.StartTask(func() error {
			return s.Store.Apply(s.NewContext(), client.Put(sim.FirstKey, []byte("new")), client.Put(sim.SecondKey, []byte("new")))
		})
		s.SleepFor(30 * time.Millisecond)
		s.Network.RemoveFilter(cuts)
		s.RequireSuccess("open a snapshot", s.WaitForTask("OpenSnapshot", opening))
		defer snapshot.Close()
		s.PutValue(debitKey, "new")
		s.Network.RemoveFilter(prepares)
		s.RequireSuccess("pay", s.WaitForTask("the payment", payment))
		s.RequireValue(snapshot, debitKey, "old")
		s.RequireValue(snapshot, sim.FirstKey, "")
	})
}

func TestHeldCommitIsNotWounded(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		older := s.Store.Begin()
		s.RequireSuccess("start the older transaction", older.Put(s.NewContext(), []byte("b"), nil))
		s.SleepFor(time.Second)
		releases := s.Network.AddFilter(true, func(p *sim.Packet) bool {
			message, _ := p.Message.(*peerpb.PeerMessage)
			return message.GetCall().GetRequest().GetCut().GetStep() == api.CutStep_CUT_STEP_RELEASE
		})
		opening := s.Control.StartTask(func() error {
			_, err := openSnapshotsUntil(s, s.Now+1)
			return err
		})
		s.SleepFor(40 * time.Millisecond)
		held := s.Control.StartTask(func() error { return s.Store.Begin().Commit(s.NewContext(), client.Put(sim.FirstKey, nil)) })
		s.SleepFor(5 * time.Millisecond)
		s.RequireSuccess("commit the older transaction", older.Commit(s.NewContext(), client.Put(sim.FirstKey, nil)))
		s.RequireSuccess("commit the held transaction", s.WaitForTask("the held commit", held))
		s.Network.RemoveFilter(releases)
		s.RequireSuccess("open a snapshot", s.WaitForTask("OpenSnapshot", opening))
	})
}
