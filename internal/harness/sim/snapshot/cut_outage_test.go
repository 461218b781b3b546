package snapshot

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// dropCutsOfPartition1 makes that partition unavailable to the coordinators on other nodes.
func dropCutsOfPartition1(s *sim.Script) *sim.Filter {
	return s.Network.AddFilter(false, func(p *sim.Packet) bool {
		message, _ := p.Message.(*peerpb.PeerMessage)
		relayed, _ := p.Message.(*api.Request)
		return message.GetPartitionId() == 1 && message.GetCall().GetRequest().GetCut() != nil || relayed.GetPartitionId() == 1 && relayed.GetCut() != nil
	})
}

func TestBlockedWideSnapshotsDoNotDelayHealthyOne(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	for index := range 20 {
		config.SplitKeys = append(config.SplitKeys, fmt.Sprintf("y%02d", index))
	}
	sim.RunScriptSeeds(t, config, 1, func(s *sim.Script) {
		s.TransferLeader(22, 2)
		outage := dropCutsOfPartition1(s)
		openSnapshot := func(start []byte) error {
			snapshot, err := s.Store.OpenSnapshot(s.NewContext(), start, nil)
			if err == nil {
				snapshot.Close()
			}
			return err
		}
		var blocked []*sim.Future
		for index := range 30 {
			blocked = append(blocked, s.Control.StartTask(func() error { return openSnapshot([]byte{byte(index)}) }))
		}
		s.SleepFor(time.Second)
		s.RequireMaxDuration("the healthy snapshot", 500*time.Millisecond, func() { s.RequireSuccess("open a snapshot", openSnapshot(sim.SecondKey)) })
		s.Network.RemoveFilter(outage)
		for _, task := range blocked {
			s.RequireSuccess("open a snapshot", s.WaitForTask("OpenSnapshot", task))
		}
	})
}

func TestWideSnapshotsFromBeforeOutageDoNotDelayHealthyOne(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	for index := range 20 {
		config.SplitKeys = append(config.SplitKeys, fmt.Sprintf("y%02d", index))
	}
	sim.RunScriptSeeds(t, config, 1, func(s *sim.Script) {
		s.TransferLeader(22, 2)
		openSnapshot := func(start []byte) {
			snapshot, err := s.Store.OpenSnapshot(s.NewContext(), start, nil)
			s.RequireSuccess("open a snapshot", err)
			snapshot.Close()
		}
		var readers []*sim.Future
		for index := range 50 {
			readers = append(readers, s.Control.StartTask(func() error {
				openSnapshot([]byte{byte(index)})
				return nil
			}))
		}
		s.SleepFor(300 * time.Millisecond)
		outage := dropCutsOfPartition1(s)
		s.RequireMaxDuration("the healthy snapshot", time.Second, func() { openSnapshot(sim.SecondKey) })
		s.Network.RemoveFilter(outage)
		for _, reader := range readers {
			s.RequireSuccess("run a reader", s.WaitForTask("a reader", reader))
		}
	})
}

func TestRenewedSnapshotOpensIfSurveyPrecedesPinAfterOutage(t *testing.T) {
	t.Parallel()
	const timeout = 5 * time.Second
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		cuts, pins := dropCutsOfPartition1(s), s.Network.AddFilter(false, func(p *sim.Packet) bool {
			request, _ := p.Message.(*api.Request)
			return request.GetPartitionId() == 1 && request.GetPin() != nil
		})
		opening := s.Control.StartTask(func() error {
			snapshot, err := s.Store.OpenSnapshot(s.Control.NewTimeoutContext(time.Minute), nil, nil, client.WithTimeout(timeout), client.WithRenewal())
			if err == nil {
				snapshot.Close()
			}
			return err
		})
		s.SleepFor(2 * timeout)
		s.Network.RemoveFilter(cuts)
		s.SleepFor(9 * time.Second)
		s.Network.RemoveFilter(pins)
		s.RequireSuccess("open a snapshot", s.WaitForTask("OpenSnapshot", opening))
	})
}

func TestBlockedSnapshotNamesSilentPartition(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.TransferLeader(1, 1)
		s.TransferLeader(2, 2)
		outage := dropCutsOfPartition1(s)
		err := openAndCloseSnapshot(s, 3*time.Second)
		s.Require(strings.Contains(fmt.Sprint(err), "partition 1 does not answer"), "the error is %v, expected it to name partition 1", err)
		s.Network.RemoveFilter(outage)
	})
}
