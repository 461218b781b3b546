package snapshot

import (
	"errors"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// The resent pin of partition 1 returns a clock above the cut, which divides no real instant.
func TestSnapshotFailsIfPinExpiresWhileItOpens(t *testing.T) {
	t.Parallel()
	const timeout = 2 * time.Second
	for name, lastSilentID := range map[string]uint64{"one pin": 1, "all pins": 2} {
		t.Run(name, func(t *testing.T) {
			sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
				s.TransferLeader(1, 1)
				s.TransferLeader(2, 2)
				s.PutValue(sim.FirstKey, "earlier")
				responses := s.Network.AddFilter(false, func(p *sim.Packet) bool {
					response, _ := p.Message.(*api.Response)
					return p.From == 1 && response.GetTimestamp() != 0
				})
				opening := s.Control.StartTask(func() error {
					_, err := s.Store.OpenSnapshot(s.Control.NewTimeoutContext(time.Minute), nil, nil, client.WithTimeout(timeout), client.WithRenewal())
					return err
				})
				s.SleepFor(200 * time.Millisecond)
				s.Network.RemoveFilter(responses)
				dropPins := func(isSelected func(partitionID uint64) bool) *sim.Filter {
					return s.Network.AddFilter(false, func(p *sim.Packet) bool {
						request, _ := p.Message.(*api.Request)
						return request.GetPin() != nil && isSelected(request.PartitionId)
					})
				}
				firstPins := dropPins(func(id uint64) bool { return id == 1 })
				otherPins := dropPins(func(id uint64) bool { return id <= lastSilentID })
				s.SleepFor(3 * timeout)
				s.PutValue(sim.FirstKey, "later")
				s.Network.RemoveFilter(otherPins)
				s.SleepFor(timeout)
				s.Network.RemoveFilter(firstPins)
				err := s.WaitForTask("OpenSnapshot", opening)
				s.Require(errors.Is(err, client.ErrSnapshotExpired), "OpenSnapshot returned %v, expected ErrSnapshotExpired", err)
			})
		})
	}
}

func TestDistantRelayStopsDelayingCommits(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		distantHost := s.AddHost()
		s.Network.GetDelay = func(route sim.Link) time.Duration {
			if route.From == distantHost.ID || route.To == distantHost.ID {
				return 130 * time.Millisecond
			}
			return 0
		}
		outage := s.Network.AddFilter(false, func(p *sim.Packet) bool { return p.Connects([]uint64{1, 2, 3}, []uint64{4, 5, 6}) })
		opening := distantHost.StartTask(func() error {
			_, err := distantHost.ConnectClient(s.GetClientConfig()).OpenSnapshot(distantHost.NewTimeoutContext(time.Minute), nil, nil)
			return err
		})
		putFor := func(duration, maxLatency time.Duration) {
			for endTime := s.Now + duration; s.Now < endTime; s.SleepFor(50 * time.Millisecond) {
				s.RequireMaxDuration("the puts", maxLatency, func() {
					s.PutValue(sim.FirstKey, "1")
					s.PutValue(sim.SecondKey, "2")
				})
			}
		}
		putFor(15*time.Second, time.Second)
		putFor(5*time.Second, 100*time.Millisecond)
		s.Network.RemoveFilter(outage)
		putFor(10*time.Second, time.Second)
		s.RequireMaxDuration("the snapshot", time.Millisecond, func() { s.RequireSuccess("open a snapshot", s.WaitForTask("OpenSnapshot", opening)) })
	})
}
