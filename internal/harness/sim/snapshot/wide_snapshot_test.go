package snapshot

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// runWideScript adds 400 partitions after that of SecondKey.
func runWideScript(t *testing.T, body func(s *sim.Script)) {
	config := sim.NewScriptConfig()
	config.CPUSlowdown = 10
	for index := range 400 {
		config.SplitKeys = append(config.SplitKeys, fmt.Sprintf("y%04d", index))
	}
	sim.RunScriptSeeds(t, config, 1, body)
}

func TestClosingWideSnapshotDelaysPaymentsBriefly(t *testing.T) {
	t.Parallel()
	const maxDuration = 100 * time.Millisecond
	runWideScript(t, func(s *sim.Script) {
		payer := s.Control.ConnectClient(s.GetClientConfig())
		s.SleepFor(3 * time.Second)
		var snapshots []*client.Snapshot
		for range 5 {
			snapshot, err := s.Store.OpenSnapshot(s.NewContext(), nil, nil)
			s.RequireSuccess("open a snapshot", err)
			snapshots = append(snapshots, snapshot)
		}
		for _, snapshot := range snapshots {
			snapshot.Close()
		}
		endTime := s.Now + time.Second
		duration := payWhile(s, payer, func() bool { return s.Now < endTime })
		s.Require(duration <= maxDuration, "a payment took %v after Close, expected at most %v", duration, maxDuration)
	})
}

func TestRenewedSnapshotOutlastsOutageOfMostPartitions(t *testing.T) {
	t.Parallel()
	const timeout = 2 * time.Second
	config := sim.NewScriptConfig()
	for index := range 800 {
		config.SplitKeys = append(config.SplitKeys, fmt.Sprintf("y%04d", index))
	}
	sim.RunScriptSeeds(t, config, 1, func(s *sim.Script) {
		s.SleepFor(time.Second)
		s.PutValue(sim.FirstKey, "old")
		snapshot, err := s.Store.OpenSnapshot(s.NewContext(), nil, nil, client.WithTimeout(timeout), client.WithRenewal())
		s.RequireSuccess("open a snapshot", err)
		defer snapshot.Close()
		s.PutValue(sim.FirstKey, "new")
		s.Network.AddFilter(false, func(p *sim.Packet) bool {
			request, _ := p.Message.(*api.Request)
			return request.GetPartitionId() > 1 && request.GetPin() != nil
		})
		s.SleepFor(2 * timeout)
		s.RequireValue(snapshot, sim.FirstKey, "old")
	})
}

func TestRenewalAfterSwitchNeedsNoCut(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		snapshot, err := s.Store.OpenSnapshot(s.NewContext(), nil, nil)
		s.RequireSuccess("open a snapshot", err)
		defer snapshot.Close()
		s.TransferLeader(2, 3)
		dropCutsOfPartition1(s)
		s.RequireSuccess("renew the snapshot", snapshot.Renew(s.Control.NewTimeoutContext(time.Second)))
	})
}

func TestRepeatedUnpinsFollowOneWayCopiesOfWideSnapshot(t *testing.T) {
	t.Parallel()
	runWideScript(t, func(s *sim.Script) {
		snapshot, err := s.Store.OpenSnapshot(s.NewContext(), nil, nil)
		s.RequireSuccess("open a snapshot", err)
		repeatedCount := 0
		s.Network.AddFilter(false, func(p *sim.Packet) bool {
			if request, _ := p.Message.(*api.Request); request.GetUnpin() != nil && request.Id != 0 {
				repeatedCount++
			}
			return false
		})
		snapshot.Close()
		s.SleepFor(400 * time.Millisecond)
		s.Require(repeatedCount == 0, "%d unpins were repeated within 1 ms per partition, expected 0", repeatedCount)
		s.SleepFor(2 * time.Second)
		s.Require(repeatedCount == 402, "%d unpins were repeated, expected 402", repeatedCount)
	})
}
