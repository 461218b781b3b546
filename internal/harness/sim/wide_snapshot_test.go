package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

// runWideScript adds 400 partitions after that of secondKey.
func runWideScript(t *testing.T, body func(s *script)) {
	config := newScriptConfig()
	config.cpuSlowdown = 10
	for index := range 400 {
		config.splitKeys = append(config.splitKeys, fmt.Sprintf("y%04d", index))
	}
	runScriptSeeds(t, config, 1, body)
}

func TestClosingWideSnapshotDelaysPaymentsBriefly(t *testing.T) {
	const maxDuration = 100 * time.Millisecond
	runWideScript(t, func(s *script) {
		payer := s.control.connectClient(s.getClientConfig())
		s.sleepFor(3 * time.Second)
		var snapshots []*client.Snapshot
		for range 5 {
			snapshot, err := s.store.OpenSnapshot(s.newContext(), nil, nil)
			s.requireSuccess("open a snapshot", err)
			snapshots = append(snapshots, snapshot)
		}
		for _, snapshot := range snapshots {
			snapshot.Close()
		}
		endTime := s.now + time.Second
		duration := s.payWhile(payer, func() bool { return s.now < endTime })
		s.require(duration <= maxDuration, "a payment took %v after Close, expected at most %v", duration, maxDuration)
	})
}

func TestRenewedSnapshotOutlastsOutageOfMostPartitions(t *testing.T) {
	const timeout = 2 * time.Second
	config := newScriptConfig()
	for index := range 800 {
		config.splitKeys = append(config.splitKeys, fmt.Sprintf("y%04d", index))
	}
	runScriptSeeds(t, config, 1, func(s *script) {
		s.sleepFor(time.Second)
		s.putValue(firstKey, "old")
		snapshot, err := s.store.OpenSnapshot(s.newContext(), nil, nil, client.WithTimeout(timeout), client.WithRenewal())
		s.requireSuccess("open a snapshot", err)
		defer snapshot.Close()
		s.putValue(firstKey, "new")
		s.network.addFilter(false, func(p *packet) bool {
			request, _ := p.message.(*api.Request)
			return request.GetPartitionId() > 1 && request.GetPin() != nil
		})
		s.sleepFor(2 * timeout)
		s.requireValue(snapshot, firstKey, "old")
	})
}

func TestRenewalAfterSwitchNeedsNoCut(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		snapshot, err := s.store.OpenSnapshot(s.newContext(), nil, nil)
		s.requireSuccess("open a snapshot", err)
		defer snapshot.Close()
		s.transferLeader(2, 3)
		s.dropCutsOfPartition1()
		s.requireSuccess("renew the snapshot", snapshot.Renew(s.control.newTimeoutContext(time.Second)))
	})
}

func TestRepeatedUnpinsFollowOneWayCopiesOfWideSnapshot(t *testing.T) {
	runWideScript(t, func(s *script) {
		snapshot, err := s.store.OpenSnapshot(s.newContext(), nil, nil)
		s.requireSuccess("open a snapshot", err)
		repeatedCount := 0
		s.network.addFilter(false, func(p *packet) bool {
			if request, _ := p.message.(*api.Request); request.GetUnpin() != nil && request.Id != 0 {
				repeatedCount++
			}
			return false
		})
		snapshot.Close()
		s.sleepFor(400 * time.Millisecond)
		s.require(repeatedCount == 0, "%d unpins were repeated within 1 ms per partition, expected 0", repeatedCount)
		s.sleepFor(2 * time.Second)
		s.require(repeatedCount == 402, "%d unpins were repeated, expected 402", repeatedCount)
	})
}
