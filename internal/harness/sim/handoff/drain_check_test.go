package handoff

import (
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func requireDrainRefusal(s *sim.Script, nodeID uint64) {
	err := s.Admin.Drain(s.NewContext(), nodeID)
	s.Require(err != nil && strings.Contains(err.Error(), "its majority"), "the drain of node %d returned %v, expected a refusal", nodeID, err)
}

func drainAndUndrain(s *sim.Script, nodeID uint64) {
	s.RequireSuccess("drain", s.Admin.Drain(s.NewContext(), nodeID))
	s.RequireSuccess("undrain", s.Admin.Undrain(s.NewContext(), nodeID))
}

func TestDrainIsRefusedWhileUndemotedVoterCatchesUp(t *testing.T) {
	t.Parallel()
	events := map[string]func(*sim.Script){
		"restart": func(s *sim.Script) {
			s.GetMachine(3).CrashProcess(sim.CrashKill)
			s.GetMachine(3).StartProcess()
			s.SleepFor(500 * time.Millisecond)
		},
		"no restart": func(s *sim.Script) { s.SleepFor(2 * time.Second) },
	}
	for name, event := range events {
		t.Run(name, func(t *testing.T) {
			sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
				cut := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
					return p.To == 3 && len(message.GetRaft().GetEntries()) > 0
				})
				s.PutValue(sim.FirstKey, "missed")
				event(s)
				requireDrainRefusal(s, 1)
				s.Network.RemoveFilter(cut)
				s.WaitUntilHealthy()
				drainAndUndrain(s, 1)
			})
		})
	}
}

func TestExactlyOneOfTwoConcurrentDrainsSucceeds(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		for range 20 {
			var drains []*sim.Future
			for _, nodeID := range []uint64{1, 2} {
				drains = append(drains, s.Control.StartTask(func() error {
					s.SleepFor(s.DrawDuration(0, 3*time.Millisecond))
					return s.Admin.Drain(s.NewContext(), nodeID)
				}))
			}
			first, second := s.WaitForTask("a drain", drains[0]), s.WaitForTask("a drain", drains[1])
			s.Require((first == nil) != (second == nil), "the drains returned %v and %v, expected one refusal", first, second)
			for _, nodeID := range []uint64{1, 2} {
				s.RequireSuccess("undrain", s.Admin.Undrain(s.NewContext(), nodeID))
			}
		}
	})
}

func TestDrainCountsReplicasAfterMove(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.NodeCount, config.SplitKeys = 4, nil
	for seed := range uint64(sim.ScriptSeedCount) {
		actual := sim.RunScenario(seed, sim.GetTraceWriter(), func(c *sim.Cluster) {
			c.StartNodes(config)
			s := &sim.Script{Cluster: c, Store: c.Control.ConnectClient(c.GetClientConfig()), Admin: c.Control.ConnectAdmin()}
			s.WaitUntilHealthy()
			s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
				return p.To == 4 && message.GetSnapshotOffer() != nil
			})
			_, err := s.Admin.MoveReplica(s.NewContext(), 1, 3, 4)
			s.RequireSuccess("move", err)
			s.SleepFor(time.Second)
			for _, nodeIDs := range [][2]uint64{{4, 1}, {1, 4}} {
				s.RequireSuccess("drain", s.Admin.Drain(s.NewContext(), nodeIDs[0]))
				requireDrainRefusal(s, nodeIDs[1])
				s.RequireSuccess("undrain", s.Admin.Undrain(s.NewContext(), nodeIDs[0]))
			}
		})
		if actual.Failure != nil {
			t.Fatalf("seed %d failed %v", seed, actual.Failure)
		}
	}
}

func TestUnansweredDrainQueryRefusesDrain(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			return p.To == 3 && message.GetDrainQuery() != nil
		})
		requireDrainRefusal(s, 1)
	})
}

func TestMoveEndsOnlyAfterUndemotedVoterHasCaughtUp(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.NodeCount = 4
	sim.RunScript(t, config, func(s *sim.Script) {
		cut := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
			return p.To == 2 && message.PartitionId == 1 && len(message.GetRaft().GetEntries()) > 0
		})
		_, err := s.Admin.MoveReplica(s.NewContext(), 1, 3, 4)
		s.RequireSuccess("move", err)
		s.SleepFor(3 * time.Second)
		partition := s.LocatePartition(1).Partition
		s.Require(partition.HasVoter(3), "the voters are %v, expected node 3 to stay while node 2 is behind", partition.Voters)
		s.Network.RemoveFilter(cut)
		_, err = s.Admin.WaitForMove(s.NewContext(), 1, 3, 4)
		s.RequireSuccess("wait for the move", err)
	})
}
