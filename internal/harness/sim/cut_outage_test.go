package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// dropCutsOfPartition1 makes that partition unavailable to the coordinators on other nodes.
func (s *script) dropCutsOfPartition1() *filter {
	return s.network.addFilter(false, func(p *packet) bool {
		message, _ := p.message.(*peerpb.PeerMessage)
		relayed, _ := p.message.(*api.Request)
		return message.GetPartitionId() == 1 && message.GetCall().GetRequest().GetCut() != nil || relayed.GetPartitionId() == 1 && relayed.GetCut() != nil
	})
}

func TestBlockedWideSnapshotsDoNotDelayHealthyOne(t *testing.T) {
	config := newScriptConfig()
	for index := range 20 {
		config.splitKeys = append(config.splitKeys, fmt.Sprintf("y%02d", index))
	}
	runScriptSeeds(t, config, 1, func(s *script) {
		s.transferLeader(22, 2)
		outage := s.dropCutsOfPartition1()
		openSnapshot := func(start []byte) error {
			snapshot, err := s.store.OpenSnapshot(s.newContext(), start, nil)
			if err == nil {
				snapshot.Close()
			}
			return err
		}
		var blocked []*future
		for index := range 30 {
			blocked = append(blocked, s.control.startTask(func() error { return openSnapshot([]byte{byte(index)}) }))
		}
		s.sleepFor(time.Second)
		s.requireMaxDuration("the healthy snapshot", 500*time.Millisecond, func() { s.requireSuccess("open a snapshot", openSnapshot(secondKey)) })
		s.network.removeFilter(outage)
		for _, task := range blocked {
			s.requireSuccess("open a snapshot", s.waitForTask("OpenSnapshot", task))
		}
	})
}

func TestWideSnapshotsFromBeforeOutageDoNotDelayHealthyOne(t *testing.T) {
	config := newScriptConfig()
	for index := range 20 {
		config.splitKeys = append(config.splitKeys, fmt.Sprintf("y%02d", index))
	}
	runScriptSeeds(t, config, 1, func(s *script) {
		s.transferLeader(22, 2)
		openSnapshot := func(start []byte) {
			snapshot, err := s.store.OpenSnapshot(s.newContext(), start, nil)
			s.requireSuccess("open a snapshot", err)
			snapshot.Close()
		}
		var readers []*future
		for index := range 50 {
			readers = append(readers, s.control.startTask(func() error {
				openSnapshot([]byte{byte(index)})
				return nil
			}))
		}
		s.sleepFor(300 * time.Millisecond)
		outage := s.dropCutsOfPartition1()
		s.requireMaxDuration("the healthy snapshot", time.Second, func() { openSnapshot(secondKey) })
		s.network.removeFilter(outage)
		for _, reader := range readers {
			s.requireSuccess("run a reader", s.waitForTask("a reader", reader))
		}
	})
}

func TestRenewedSnapshotOpensIfSurveyPrecedesPinAfterOutage(t *testing.T) {
	const timeout = 5 * time.Second
	runScript(t, newScriptConfig(), func(s *script) {
		cuts, pins := s.dropCutsOfPartition1(), s.network.addFilter(false, func(p *packet) bool {
			request, _ := p.message.(*api.Request)
			return request.GetPartitionId() == 1 && request.GetPin() != nil
		})
		opening := s.control.startTask(func() error {
			snapshot, err := s.store.OpenSnapshot(s.control.newTimeoutContext(time.Minute), nil, nil, client.WithTimeout(timeout), client.WithRenewal())
			if err == nil {
				snapshot.Close()
			}
			return err
		})
		s.sleepFor(2 * timeout)
		s.network.removeFilter(cuts)
		s.sleepFor(9 * time.Second)
		s.network.removeFilter(pins)
		s.requireSuccess("open a snapshot", s.waitForTask("OpenSnapshot", opening))
	})
}

func TestBlockedSnapshotNamesSilentPartition(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		s.transferLeader(1, 1)
		s.transferLeader(2, 2)
		outage := s.dropCutsOfPartition1()
		err := s.openAndCloseSnapshot(3 * time.Second)
		s.require(strings.Contains(fmt.Sprint(err), "partition 1 does not answer"), "the error is %v, expected it to name partition 1", err)
		s.network.removeFilter(outage)
	})
}
