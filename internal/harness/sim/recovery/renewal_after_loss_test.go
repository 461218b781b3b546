package recovery

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// The renewal of a client of format version 1 or 2 equals its first pin.
func TestRecreatedPinServesNoSnapshotFromBeforeLoss(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		var renewal *api.Request
		s.Network.AddFilter(false, func(p *sim.Packet) bool {
			if request, _ := p.Message.(*api.Request); request.GetPin() != nil {
				renewal = &api.Request{PartitionId: 1, RangeGeneration: 1, Body: &api.Request_Pin{Pin: proto.CloneOf(request.GetPin())}}
			}
			return false
		})
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.GetMachine(s.LocatePartition(2).LeaderId).ClockOffset = time.Hour
		s.CommitPair(sim.FirstKey, sim.SecondKey, "lost")
		snapshot, err := s.Store.OpenSnapshot(s.NewContext(), nil, nil)
		s.RequireSuccess("open a snapshot", err)
		s.RecoverFromNode1()
		_, err = s.CallNode(1, renewal)
		s.RequireSuccess("renew", err)
		value, found, err := snapshot.Get(s.NewContext(), sim.FirstKey)
		s.Require(errors.Is(err, client.ErrSnapshotExpired), "get returned %q, %v, %v, expected %v", value, found, err, client.ErrSnapshotExpired)
	})
}
