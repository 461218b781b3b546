package snapshot

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// payWhile returns the duration of the slowest payment.
func payWhile(s *sim.Script, payer *client.Client, isRunning func() bool) (maxDuration time.Duration) {
	for isRunning() {
		startTime := s.Now
		s.RequireSuccess("pay", payer.Apply(s.NewContext(), client.Add(sim.FirstKey, -1), client.Add(sim.SecondKey, 1)))
		maxDuration = max(maxDuration, s.Now-startTime)
	}
	return maxDuration
}

func TestWideSnapshotDelaysPaymentsBriefly(t *testing.T) {
	t.Parallel()
	const maxDuration = 100 * time.Millisecond
	config := sim.NewScriptConfig()
	config.CPUSlowdown = 10
	for index := range 400 {
		config.SplitKeys = append(config.SplitKeys, fmt.Sprintf("y%04d", index))
	}
	sim.RunScriptSeeds(t, config, 1, func(s *sim.Script) {
		payer := s.Control.ConnectClient(s.GetClientConfig())
		s.SleepFor(3 * time.Second)
		var snapshot *client.Snapshot
		opening := s.Control.StartTask(func() (err error) {
			snapshot, err = s.Store.OpenSnapshot(s.NewContext(), nil, nil)
			return err
		})
		duration := payWhile(s, payer, func() bool { return !opening.IsDone })
		s.RequireSuccess("open a snapshot", s.WaitForTask("OpenSnapshot", opening))
		s.Require(duration <= maxDuration, "a payment took %v during OpenSnapshot, expected at most %v", duration, maxDuration)
		snapshot.Close()
	})
}

func TestSnapshotOpensAcrossNetworkPartition(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		outage := s.Network.AddFilter(false, func(p *sim.Packet) bool { return p.Connects([]uint64{1, 2, 3}, []uint64{4, 5, 6}) })
		for nodeID := uint64(1); nodeID <= 3; nodeID++ {
			s.GetMachine(nodeID).ClockOffset = 20 * time.Second
		}
		isRunning := true
		writer := s.Control.StartTask(func() error {
			for count := 1; isRunning; count++ {
				s.PutValue(sim.FirstKey, fmt.Sprintf("%06d", count))
				s.PutValue(sim.SecondKey, fmt.Sprintf("%06d", count))
			}
			return nil
		})
		snapshot, err := s.Store.OpenSnapshot(s.Control.NewTimeoutContext(3*time.Second), nil, nil)
		s.RequireSuccess("open a snapshot", err)
		defer snapshot.Close()
		isRunning = false
		s.RequireSuccess("write", s.WaitForTask("the writer", writer))
		first, _, err := snapshot.Get(s.NewContext(), sim.FirstKey)
		s.RequireSuccess("read firstKey", err)
		second, isFound, err := snapshot.Get(s.NewContext(), sim.SecondKey)
		s.RequireSuccess("read secondKey", err)
		s.Require(isFound && string(first) >= string(second), "the snapshot has the counts %q and %q, expected the first to be at least the second", first, second)
		s.Network.RemoveFilter(outage)
	})
}
