package snapshot

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// openSnapshotsUntil opens snapshots of all keys without a pause, and returns their number.
func openSnapshotsUntil(s *sim.Script, endTime time.Duration) (count int, err error) {
	for ; s.Now < endTime; count++ {
		snapshot, err := s.Store.OpenSnapshot(s.NewContext(), nil, nil)
		if err != nil {
			return count, err
		}
		snapshot.Close()
	}
	return count, nil
}

func TestOverlappingCutsStarveNeitherCommitsNorEachOther(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 2, func(s *sim.Script) {
		endTime := s.Now + 2*time.Second
		var readers []*sim.Future
		for range 30 {
			readers = append(readers, s.Control.StartTask(func() error {
				count, err := openSnapshotsUntil(s, endTime)
				s.Require(count >= 5, "a reader opened %d snapshots, expected at least 5", count)
				return err
			}))
		}
		for s.Now < endTime {
			s.RequireMaxDuration("a payment", 100*time.Millisecond, func() {
				s.RequireSuccess("pay", s.Store.Apply(s.NewContext(), client.Add(sim.FirstKey, -1), client.Add(sim.SecondKey, 1)))
			})
		}
		for _, reader := range readers {
			s.RequireSuccess("open snapshots", s.WaitForTask("a reader", reader))
		}
	})
}

func TestLostReleaseDelaysCommitsBrieflyAndRepeatsTheCut(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		advanceSecondClock(s)
		releases := s.Network.AddFilter(true, func(p *sim.Packet) bool {
			message, _ := p.Message.(*peerpb.PeerMessage)
			return message.GetCall().GetRequest().GetCut().GetStep() == api.CutStep_CUT_STEP_RELEASE
		})
		var snapshot *client.Snapshot
		opening := s.Control.StartTask(func() (err error) {
			snapshot, err = s.Store.OpenSnapshot(s.NewContext(), nil, nil)
			return err
		})
		s.SleepFor(50 * time.Millisecond)
		s.PutValue(sim.SecondKey, "new")
		s.RequireMaxDuration("a commit on the held partition", 150*time.Millisecond, func() { s.PutValue(sim.FirstKey, "new") })
		s.Require(!opening.IsDone, "the snapshot is open, expected it to wait for the release")
		s.Network.RemoveFilter(releases)
		s.RequireSuccess("open a snapshot", s.WaitForTask("OpenSnapshot", opening))
		defer snapshot.Close()
		s.RequireValue(snapshot, sim.FirstKey, "new")
		s.RequireValue(snapshot, sim.SecondKey, "new")
	})
}

func TestCutIncludesAcknowledgedCommitWhoseTimestampComesFromOutsideItsRange(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		childKey := []byte("g")
		s.SplitAtKey(childKey)
		// Calls between the leaders of one node pass no filter.
		s.TransferLeader(3, 3)
		advanceSecondClock(s)
		outcomes := s.Network.AddFilter(true, func(p *sim.Packet) bool {
			request, _ := p.Message.(*api.Request)
			return request.GetFinish() != nil
		})
		delayed := s.Network.AddFilter(true, func(p *sim.Packet) bool {
			message, _ := p.Message.(*peerpb.PeerMessage)
			return message.GetCall().GetRequest().GetCut() != nil
		})
		var snapshot *client.Snapshot
		opening := s.Control.StartTask(func() (err error) {
			snapshot, err = s.Store.OpenSnapshot(s.NewContext(), nil, []byte("m"))
			return err
		})
		s.SleepFor(100 * time.Millisecond)
		s.RequireSuccess("pay", s.Store.Apply(s.NewContext(), client.Put(sim.FirstKey, []byte("new")), client.Put(sim.SecondKey, []byte("new"))))
		s.PutValue(childKey, "new")
		s.Network.RemoveFilter(delayed)
		s.RequireSuccess("open a snapshot", s.WaitForTask("OpenSnapshot", opening))
		defer snapshot.Close()
		s.Network.RemoveFilter(outcomes)
		s.RequireValue(snapshot, childKey, "new")
		s.RequireValue(snapshot, sim.FirstKey, "new")
	})
}
