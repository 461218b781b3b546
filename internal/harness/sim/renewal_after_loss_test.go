package sim

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

// The renewal of a client of format version 1 or 2 equals its first pin.
func TestRecreatedPinServesNoSnapshotFromBeforeLoss(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		var renewal *api.Request
		s.network.addFilter(false, func(p *packet) bool {
			if request, _ := p.message.(*api.Request); request.GetPin() != nil {
				renewal = &api.Request{PartitionId: 1, RangeGeneration: 1, Body: &api.Request_Pin{Pin: proto.CloneOf(request.GetPin())}}
			}
			return false
		})
		s.getMachine(1).crashProcess(crashKill)
		s.getMachine(s.locatePartition(2).LeaderId).clockOffset = time.Hour
		s.commitPair(firstKey, secondKey, "lost")
		snapshot, err := s.store.OpenSnapshot(s.newContext(), nil, nil)
		s.requireSuccess("open a snapshot", err)
		s.recoverFromNode1()
		_, err = s.callNode(1, renewal)
		s.requireSuccess("renew", err)
		value, found, err := snapshot.Get(s.newContext(), firstKey)
		s.require(errors.Is(err, client.ErrSnapshotExpired), "get returned %q, %v, %v, expected %v", value, found, err, client.ErrSnapshotExpired)
	})
}
