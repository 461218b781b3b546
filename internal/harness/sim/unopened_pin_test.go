package sim

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

// Only lost replicas have reached the snapshot's timestamp. A released client renews with its first pin.
func TestSnapshotOfReleasedClientDoesNotReadLostRange(t *testing.T) {
	for name, pinRange := range map[string]*api.RangeRead{"format 1": nil, "format 2": {}} {
		t.Run(name, func(t *testing.T) {
			runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
				var pin *api.Pin
				s.network.addFilter(false, func(p *packet) bool {
					if request, _ := p.message.(*api.Request); request.GetPin() != nil {
						pin = proto.CloneOf(request.GetPin())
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
				s.waitUntilHealthy()
				for _, m := range s.machines {
					m.clockOffset = time.Hour
				}
				renewPins := func() {
					for partitionID := uint64(1); partitionID <= 2; partitionID++ {
						renewal := &api.Request{PartitionId: partitionID, RangeGeneration: 1, PinRange: pinRange, Body: &api.Request_Pin{Pin: pin}}
						_, err = s.callNode(s.locatePartition(partitionID).LeaderId, renewal)
						s.requireSuccess("renew", err)
					}
				}
				renewPins()
				// The clocks pass the snapshot's timestamp, and other leaders renew the pins.
				s.commitPair([]byte("b"), []byte("y"), "later")
				s.transferLeader(1, 3)
				s.transferLeader(2, 3)
				renewPins()
				for _, key := range [][]byte{firstKey, secondKey} {
					value, found, err := snapshot.Get(s.newContext(), key)
					s.require(errors.Is(err, client.ErrSnapshotExpired), "get %q returned %q, %v, %v, expected %v", key, value, found, err, client.ErrSnapshotExpired)
				}
			})
		})
	}
}

func TestSnapshotsOpenAfterLossDuringPaymentsAndSwitches(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		s.getMachine(1).crashProcess(crashKill)
		s.recoverFromNode1()
		s.waitUntilHealthy()
		s.commitPair(firstKey, secondKey, "kept")
		isStopped := false
		payments := s.control.startTask(func() (err error) {
			for !isStopped && err == nil {
				err = s.store.Apply(s.newContext(), client.Add([]byte("b"), 1), client.Add([]byte("y"), -1))
			}
			return err
		})
		scans := s.control.startTask(func() error {
			for round := 0; !isStopped; round++ {
				// A snapshot of one partition needs no advance of the clocks.
				snapshot, err := s.store.OpenSnapshot(s.newContext(), nil, [][]byte{nil, []byte("c")}[round%2])
				if err != nil {
					return err
				}
				for range 3 {
					value, _, err := snapshot.Get(s.newContext(), firstKey)
					s.require(err == nil && string(value) == "kept", "get returned %q, %v, expected the value from before the snapshot", value, err)
					s.requireSuccess("renew", snapshot.Renew(s.newContext()))
				}
				snapshot.Close()
			}
			return nil
		})
		for round := range uint64(24) {
			s.sleepFor(20 * time.Millisecond)
			s.transferLeader(1+round%2, 1+round%3)
		}
		s.createChild([]byte("b"))
		s.sleepFor(100 * time.Millisecond)
		isStopped = true
		s.requireSuccess("pay", s.waitForTask("payments", payments))
		s.requireSuccess("scan", s.waitForTask("scans", scans))
	})
}
