package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

// payWhile returns the duration of the slowest payment.
func (s *script) payWhile(payer *client.Client, isRunning func() bool) (maxDuration time.Duration) {
	for isRunning() {
		startTime := s.now
		s.requireSuccess("pay", payer.Apply(s.newContext(), client.Add(firstKey, -1), client.Add(secondKey, 1)))
		maxDuration = max(maxDuration, s.now-startTime)
	}
	return maxDuration
}

func TestWideSnapshotDelaysPaymentsBriefly(t *testing.T) {
	const maxDuration = 100 * time.Millisecond
	config := newScriptConfig()
	config.cpuSlowdown = 10
	for index := range 400 {
		config.splitKeys = append(config.splitKeys, fmt.Sprintf("y%04d", index))
	}
	runScriptSeeds(t, config, 1, func(s *script) {
		payer := s.control.connectClient(s.getClientConfig())
		s.sleepFor(3 * time.Second)
		var snapshot *client.Snapshot
		opening := s.control.startTask(func() (err error) {
			snapshot, err = s.store.OpenSnapshot(s.newContext(), nil, nil)
			return err
		})
		duration := s.payWhile(payer, func() bool { return !opening.isDone })
		s.requireSuccess("open a snapshot", s.waitForTask("OpenSnapshot", opening))
		s.require(duration <= maxDuration, "a payment took %v during OpenSnapshot, expected at most %v", duration, maxDuration)
		snapshot.Close()
	})
}

func TestSnapshotOpensAcrossNetworkPartition(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		outage := s.network.addFilter(false, func(p *packet) bool { return p.connects([]uint64{1, 2, 3}, []uint64{4, 5, 6}) })
		for nodeID := uint64(1); nodeID <= 3; nodeID++ {
			s.getMachine(nodeID).clockOffset = 20 * time.Second
		}
		isRunning := true
		writer := s.control.startTask(func() error {
			for count := 1; isRunning; count++ {
				s.putValue(firstKey, fmt.Sprintf("%06d", count))
				s.putValue(secondKey, fmt.Sprintf("%06d", count))
			}
			return nil
		})
		snapshot, err := s.store.OpenSnapshot(s.control.newTimeoutContext(3*time.Second), nil, nil)
		s.requireSuccess("open a snapshot", err)
		defer snapshot.Close()
		isRunning = false
		s.requireSuccess("write", s.waitForTask("the writer", writer))
		first, _, err := snapshot.Get(s.newContext(), firstKey)
		s.requireSuccess("read firstKey", err)
		second, isFound, err := snapshot.Get(s.newContext(), secondKey)
		s.requireSuccess("read secondKey", err)
		s.require(isFound && string(first) >= string(second), "the snapshot has the counts %q and %q, expected the first to be at least the second", first, second)
		s.network.removeFilter(outage)
	})
}
