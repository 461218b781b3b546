package snapshot

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// Only lost replicas have reached the snapshot's timestamp. A released client renews with its first pin.
func TestSnapshotOfReleasedClientDoesNotReadLostRange(t *testing.T) {
	t.Parallel()
	for name, pinRange := range map[string]*api.RangeRead{"format 1": nil, "format 2": {}} {
		t.Run(name, func(t *testing.T) {
			sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
				var pin *api.Pin
				s.Network.AddFilter(false, func(p *sim.Packet) bool {
					if request, _ := p.Message.(*api.Request); request.GetPin() != nil {
						pin = proto.CloneOf(request.GetPin())
					}
					return false
				})
				s.GetMachine(1).CrashProcess(sim.CrashKill)
				s.TransferLeader(1, 2)
				s.TransferLeader(2, 2)
				s.GetMachine(2).ClockOffset = time.Hour
				s.CommitPair(sim.FirstKey, sim.SecondKey, "lost")
				snapshot, err := s.Store.OpenSnapshot(s.NewContext(), nil, nil)
				s.RequireSuccess("open a snapshot", err)
				defer snapshot.Close()
				s.RequireValue(snapshot, sim.FirstKey, "lost")
				s.GetMachine(2).ClockOffset = 0
				s.RecoverFromNode1()
				s.WaitUntilHealthy()
				for _, m := range s.Machines {
					m.ClockOffset = time.Hour
				}
				renewPins := func() {
					for partitionID := uint64(1); partitionID <= 2; partitionID++ {
						renewal := &api.Request{PartitionId: partitionID, RangeGeneration: 1, PinRange: pinRange, Body: &api.Request_Pin{Pin: pin}}
						_, err = s.CallNode(s.LocatePartition(partitionID).LeaderId, renewal)
						s.RequireSuccess("renew", err)
					}
				}
				renewPins()
				// The clocks pass the snapshot's timestamp, and other leaders renew the pins.
				s.CommitPair([]byte("b"), []byte("y"), "later")
				s.TransferLeader(1, 3)
				s.TransferLeader(2, 3)
				renewPins()
				for _, key := range [][]byte{sim.FirstKey, sim.SecondKey} {
					value, found, err := snapshot.Get(s.NewContext(), key)
					s.Require(errors.Is(err, client.ErrSnapshotExpired), "get %q returned %q, %v, %v, expected %v", key, value, found, err, client.ErrSnapshotExpired)
				}
			})
		})
	}
}

func TestSnapshotsOpenAfterLossDuringPaymentsAndSwitches(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.RecoverFromNode1()
		s.WaitUntilHealthy()
		s.CommitPair(sim.FirstKey, sim.SecondKey, "kept")
		isStopped := false
		payments := s.Control.StartTask(func() (err error) {
			for !isStopped && err == nil {
				err = s.Store.Apply(s.NewContext(), client.Add([]byte("b"), 1), client.Add([]byte("y"), -1))
			}
			return err
		})
		scans := s.Control.StartTask(func() error {
			for round := 0; !isStopped; round++ {
				// A snapshot of one partition needs no advance of the clocks.
				snapshot, err := s.Store.OpenSnapshot(s.NewContext(), nil, [][]byte{nil, []byte("c")}[round%2])
				if err != nil {
					return err
				}
				for range 3 {
					value, _, err := snapshot.Get(s.NewContext(), sim.FirstKey)
					s.Require(err == nil && string(value) == "kept", "get returned %q, %v, expected the value from before the snapshot", value, err)
					s.RequireSuccess("renew", snapshot.Renew(s.NewContext()))
				}
				snapshot.Close()
			}
			return nil
		})
		for round := range uint64(24) {
			s.SleepFor(20 * time.Millisecond)
			s.TransferLeader(1+round%2, 1+round%3)
		}
		s.CreateChild([]byte("b"))
		s.SleepFor(100 * time.Millisecond)
		isStopped = true
		s.RequireSuccess("pay", s.WaitForTask("payments", payments))
		s.RequireSuccess("scan", s.WaitForTask("scans", scans))
	})
}
