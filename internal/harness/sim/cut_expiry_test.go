package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

// The resent pin of partition 1 returns a clock above the cut, which divides no real instant.
func TestSnapshotFailsIfPinExpiresWhileItOpens(t *testing.T) {
	const timeout = 2 * time.Second
	for name, lastSilentID := range map[string]uint64{"one pin": 1, "all pins": 2} {
		t.Run(name, func(t *testing.T) {
			runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
				s.transferLeader(1, 1)
				s.transferLeader(2, 2)
				s.putValue(firstKey, "earlier")
				responses := s.network.addFilter(false, func(p *packet) bool {
					response, _ := p.message.(*api.Response)
					return p.from == 1 && response.GetTimestamp() != 0
				})
				opening := s.control.startTask(func() error {
					_, err := s.store.OpenSnapshot(s.control.newTimeoutContext(time.Minute), nil, nil, client.WithTimeout(timeout), client.WithRenewal())
					return err
				})
				s.sleepFor(200 * time.Millisecond)
				s.network.removeFilter(responses)
				dropPins := func(isSelected func(partitionID uint64) bool) *filter {
					return s.network.addFilter(false, func(p *packet) bool {
						request, _ := p.message.(*api.Request)
						return request.GetPin() != nil && isSelected(request.PartitionId)
					})
				}
				firstPins := dropPins(func(id uint64) bool { return id == 1 })
				otherPins := dropPins(func(id uint64) bool { return id <= lastSilentID })
				s.sleepFor(3 * timeout)
				s.putValue(firstKey, "later")
				s.network.removeFilter(otherPins)
				s.sleepFor(timeout)
				s.network.removeFilter(firstPins)
				err := s.waitForTask("OpenSnapshot", opening)
				s.require(errors.Is(err, client.ErrSnapshotExpired), "OpenSnapshot returned %v, expected ErrSnapshotExpired", err)
			})
		})
	}
}

func TestDistantRelayStopsDelayingCommits(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		distantHost := s.addHost()
		s.network.getDelay = func(route link) time.Duration {
			if route.from == distantHost.id || route.to == distantHost.id {
				return 130 * time.Millisecond
			}
			return 0
		}
		outage := s.network.addFilter(false, func(p *packet) bool { return p.connects([]uint64{1, 2, 3}, []uint64{4, 5, 6}) })
		opening := distantHost.startTask(func() error {
			_, err := distantHost.connectClient(s.getClientConfig()).OpenSnapshot(distantHost.newTimeoutContext(time.Minute), nil, nil)
			return err
		})
		putFor := func(duration, maxLatency time.Duration) {
			for endTime := s.now + duration; s.now < endTime; s.sleepFor(50 * time.Millisecond) {
				s.requireMaxDuration("the puts", maxLatency, func() {
					s.putValue(firstKey, "1")
					s.putValue(secondKey, "2")
				})
			}
		}
		putFor(15*time.Second, time.Second)
		putFor(5*time.Second, 100*time.Millisecond)
		s.network.removeFilter(outage)
		putFor(10*time.Second, time.Second)
		s.requireMaxDuration("the snapshot", time.Millisecond, func() { s.requireSuccess("open a snapshot", s.waitForTask("OpenSnapshot", opening)) })
	})
}
