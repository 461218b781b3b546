package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

// dropCutsOfPartition1 makes that partition unavailable to the coordinators on other nodes.
func (s *script) dropCutsOfPartition1() *filter {
	return s.dropPeerMessages(func(_ *packet, message *api.PeerMessage) bool {
		return message.GetPartitionId() == 1 && message.GetCall().GetRequest().GetCut() != nil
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
