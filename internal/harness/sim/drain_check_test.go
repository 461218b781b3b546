package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func (s *script) requireDrainRefusal(nodeID uint64) {
	err := s.admin.Drain(s.newContext(), nodeID)
	s.require(err != nil && strings.Contains(err.Error(), "its majority"), "the drain of node %d returned %v, expected a refusal", nodeID, err)
}

func (s *script) drainAndUndrain(nodeID uint64) {
	s.requireSuccess("drain", s.admin.Drain(s.newContext(), nodeID))
	s.requireSuccess("undrain", s.admin.Undrain(s.newContext(), nodeID))
}

func TestDrainIsRefusedWhileUndemotedVoterCatchesUp(t *testing.T) {
	events := map[string]func(*script){
		"restart": func(s *script) {
			s.getMachine(3).crashProcess(crashKill)
			s.getMachine(3).startProcess()
			s.sleepFor(500 * time.Millisecond)
		},
		"no restart": func(s *script) { s.sleepFor(2 * time.Second) },
	}
	for name, event := range events {
		t.Run(name, func(t *testing.T) {
			runScript(t, newScriptConfig(), func(s *script) {
				cut := s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
					return p.to == 3 && len(message.GetRaft().GetEntries()) > 0
				})
				s.putValue(firstKey, "missed")
				event(s)
				s.requireDrainRefusal(1)
				s.network.removeFilter(cut)
				s.waitUntilHealthy()
				s.drainAndUndrain(1)
			})
		})
	}
}

func TestExactlyOneOfTwoConcurrentDrainsSucceeds(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		for range 20 {
			var drains []*future
			for _, nodeID := range []uint64{1, 2} {
				drains = append(drains, s.control.startTask(func() error {
					s.sleepFor(s.drawDuration(0, 3*time.Millisecond))
					return s.admin.Drain(s.newContext(), nodeID)
				}))
			}
			first, second := s.waitForTask("a drain", drains[0]), s.waitForTask("a drain", drains[1])
			s.require((first == nil) != (second == nil), "the drains returned %v and %v, expected one refusal", first, second)
			for _, nodeID := range []uint64{1, 2} {
				s.requireSuccess("undrain", s.admin.Undrain(s.newContext(), nodeID))
			}
		}
	})
}

func TestDrainCountsReplicasAfterMove(t *testing.T) {
	config := newScriptConfig()
	config.nodeCount, config.splitKeys = 4, nil
	for seed := range uint64(scriptSeedCount) {
		actual := runScenario(seed, getTraceWriter(), func(c *cluster) {
			c.startNodes(config)
			s := &script{c, c.control.connectClient(c.getClientConfig()), c.control.connectAdmin()}
			s.waitUntilHealthy()
			s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
				return p.to == 4 && message.GetSnapshotOffer() != nil
			})
			_, err := s.admin.MoveReplica(s.newContext(), 1, 3, 4)
			s.requireSuccess("move", err)
			s.sleepFor(time.Second)
			for _, nodeIDs := range [][2]uint64{{4, 1}, {1, 4}} {
				s.requireSuccess("drain", s.admin.Drain(s.newContext(), nodeIDs[0]))
				s.requireDrainRefusal(nodeIDs[1])
				s.requireSuccess("undrain", s.admin.Undrain(s.newContext(), nodeIDs[0]))
			}
		})
		if actual.failure != nil {
			t.Fatalf("seed %d failed %v", seed, actual.failure)
		}
	}
}

// A build without format version 3 answers no query.
func TestUnansweredDrainQueryRefusesOnlyAtLatestFormatVersion(t *testing.T) {
	for _, version := range []uint32{2, api.LatestFormatVersion} {
		config := newScriptConfig()
		config.formatVersion = version
		runScript(t, config, func(s *script) {
			s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool { return p.to == 3 && message.GetDrainQuery() != nil })
			if version == api.LatestFormatVersion {
				s.requireDrainRefusal(1)
			} else {
				s.drainAndUndrain(1)
			}
		})
	}
}

func TestMoveEndsOnlyAfterUndemotedVoterHasCaughtUp(t *testing.T) {
	config := newScriptConfig()
	config.nodeCount = 4
	runScript(t, config, func(s *script) {
		cut := s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool {
			return p.to == 2 && message.PartitionId == 1 && len(message.GetRaft().GetEntries()) > 0
		})
		_, err := s.admin.MoveReplica(s.newContext(), 1, 3, 4)
		s.requireSuccess("move", err)
		s.sleepFor(3 * time.Second)
		partition := s.locatePartition(1).Partition
		s.require(partition.HasVoter(3), "the voters are %v, expected node 3 to stay while node 2 is behind", partition.Voters)
		s.network.removeFilter(cut)
		_, err = s.admin.WaitForMove(s.newContext(), 1, 3, 4)
		s.requireSuccess("wait for the move", err)
	})
}
