package snapshot

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// advanceSecondClock puts the clock of partition 2 far ahead of that of partition 1.
func advanceSecondClock(s *sim.Script) {
	s.GetMachine(2).ClockOffset = time.Hour
	s.PutValue(sim.SecondKey, "old")
	s.GetMachine(2).ClockOffset = 0
}

func TestSnapshotExcludesCommitsThatBeginAfterItIsOpen(t *testing.T) {
	t.Parallel()
	childKey := []byte("g")
	events := []struct {
		name  string
		apply func(s *sim.Script)
	}{
		{"no event", func(*sim.Script) {}},
		{"switch", func(s *sim.Script) { s.TransferLeader(1, 3) }},
		{"failover", func(s *sim.Script) { s.GetMachine(1).CrashProcess(sim.CrashPowerLoss) }},
		{"split", func(s *sim.Script) { s.SplitAtKey(childKey) }},
	}
	requireExclusion := func(s *sim.Script, snapshot sim.KeyReader) {
		for _, key := range [][]byte{sim.SecondKey, sim.FirstKey, childKey} {
			s.PutValue(key, "new")
		}
		s.RequireValue(snapshot, sim.SecondKey, "old")
		s.RequireValue(snapshot, sim.FirstKey, "")
		s.RequireValue(snapshot, childKey, "")
	}
	for _, event := range events {
		t.Run(event.name+" after the call", func(t *testing.T) {
			sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
				advanceSecondClock(s)
				snapshot, err := s.Store.OpenSnapshot(s.NewContext(), nil, nil)
				s.RequireSuccess("open a snapshot", err)
				defer snapshot.Close()
				event.apply(s)
				requireExclusion(s, snapshot)
			})
		})
		t.Run(event.name+" after the pins", func(t *testing.T) {
			sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
				advanceSecondClock(s)
				reader := s.Control.ConnectClient(s.GetClientConfig())
				reads := s.Network.AddFilter(true, func(p *sim.Packet) bool {
					request, _ := p.Message.(*api.Request)
					return request.GetRead().GetSnapshotId() != 0
				})
				var snapshot sim.KeyReader
				opening := s.Control.StartTask(func() (err error) {
					snapshot, err = reader.OpenSnapshot(s.NewContext(), nil, nil)
					return err
				})
				s.SleepFor(50 * time.Millisecond)
				event.apply(s)
				s.Network.RemoveFilter(reads)
				s.RequireSuccess("open a snapshot", s.WaitForTask("OpenSnapshot", opening))
				requireExclusion(s, snapshot)
			})
		})
	}
}

func TestSnapshotOfOnePartitionOpensInOneRound(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.PutValue(sim.FirstKey, "old")
		s.Network.AddFilter(false, func(p *sim.Packet) bool {
			request, _ := p.Message.(*api.Request)
			return request.GetRead() != nil
		})
		snapshot, err := s.Store.OpenSnapshot(s.NewContext(), sim.FirstKey, []byte("b"))
		s.RequireSuccess("open a snapshot while reads are lost", err)
		snapshot.Close()
	})
}

func TestSnapshotThatIsClosedAfterSwitchIsReleased(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		snapshot, err := s.Store.OpenSnapshot(s.NewContext(), nil, sim.FirstKey)
		s.RequireSuccess("open a snapshot", err)
		s.TransferLeader(1, 3)
		s.SleepFor(100 * time.Millisecond)
		snapshot.Close()
		s.SleepFor(100 * time.Millisecond)
		actual := s.GetMachine(3).Process.Node.GetMetrics().Snapshot()["undo_trims"]
		s.Require(actual > 0, "the new leader has trimmed no undo records, so it has kept the pin")
	})
}
