package membership

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func TestCutLinkMakesNoNodeIndispensable(t *testing.T) {
	t.Parallel()
	cuts := map[string]func(s *sim.Script) *sim.Filter{
		"to a voter": func(s *sim.Script) *sim.Filter { return s.CutLink(1, 2) },
		"beside a drained voter": func(s *sim.Script) *sim.Filter {
			s.RequireSuccess("drain", s.Admin.Drain(s.NewContext(), 3))
			return s.CutLink(1, 2)
		},
		"to a node that returns after its demotion": func(s *sim.Script) *sim.Filter {
			cut, otherCut := s.CutLink(1, 2), s.CutLink(2, 3)
			s.WaitForVoterCount(1, 2)
			s.SleepFor(2 * time.Second)
			s.Network.RemoveFilter(otherCut)
			return cut
		},
	}
	for name, startCut := range cuts {
		t.Run(name, func(t *testing.T) {
			sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
				cut := startCut(s)
				s.SleepFor(sim.SettleDuration)
				s.PutValue([]byte("b"), "during the cut")
				s.GetMachine(1).CrashProcess(sim.CrashKill)
				s.Network.RemoveFilter(cut)
				s.RequireWritable(sim.FirstKey)
				s.RequireValue(s.Store, []byte("b"), "during the cut")
				s.RequireSuccess("undrain", s.Admin.Undrain(s.NewContext(), 3))
			})
		})
	}
}

func TestAnyMajorityServesAfterAllLinksWereCut(t *testing.T) {
	t.Parallel()
	for _, nodeIDs := range [][2]uint64{{2, 3}, {3, 2}} {
		sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
			returningID, absentID := nodeIDs[0], nodeIDs[1]
			cut := s.CutLink(1, returningID)
			s.SleepFor(time.Second)
			isolation := s.Network.AddFilter(false, func(p *sim.Packet) bool { return p.InvolvesEndpoint(absentID) })
			s.SleepFor(sim.SettleDuration)
			s.Network.RemoveFilter(cut)
			s.RequireWritable(sim.FirstKey)
			s.Network.RemoveFilter(isolation)
		})
	}
}

// Node 1 has an uncommitted demotion of node 3, whose vote it therefore does not count. Only node 2
// can win, and it is drained, so each new term of node 1 would postpone its campaign.
func TestCandidateWithPendingDemotionLetsDrainedVoterWin(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		dropRaftMessages := func(kind raftpb.MessageType, senderIDs ...uint64) *sim.Filter {
			return s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
				decoded := sim.DecodeRaftMessage(message)
				return message.PartitionId == 1 && decoded != nil && decoded.GetType() == kind && slices.Contains(senderIDs, p.From)
			})
		}
		waitForLog := func(expectation string, nodeID uint64, predicate func(*api.RecoveryReply) bool) {
			s.WaitUntil(expectation, func() error {
				if log := s.GetReplicaStatus(1, nodeID).Log; !predicate(log) {
					return fmt.Errorf("node %d has the log %v", nodeID, log)
				}
				return nil
			})
		}
		s.RequireSuccess("drain", s.Admin.Drain(s.NewContext(), 2))
		firstTerm := s.LocatePartition(1).Term
		appends, otherPreVotes := dropRaftMessages(raftpb.MsgApp, 1, 2), dropRaftMessages(raftpb.MsgPreVote, 3)
		firstCut, secondCut := s.CutLink(1, 3), s.CutLink(2, 3)
		waitForLog("node 1 logs the demotion", 1, func(log *api.RecoveryReply) bool { return len(log.GetPending()) > 0 })

		thirdCut := s.CutLink(1, 2)
		s.Network.RemoveFilter(secondCut)
		waitForLog("node 2 logs a later term", 2, func(log *api.RecoveryReply) bool { return log.GetLast().GetTerm() > firstTerm })

		// Failed campaigns give node 2 the longest backoff.
		preVotes := dropRaftMessages(raftpb.MsgPreVote, 2)
		s.GetMachine(2).CrashProcess(sim.CrashKill)
		s.GetMachine(2).StartProcess()
		s.Network.RemoveFilter(firstCut)
		s.Network.RemoveFilter(thirdCut)
		s.SleepFor(15 * time.Second)
		for _, filter := range []*sim.Filter{appends, otherPreVotes, preVotes} {
			s.Network.RemoveFilter(filter)
		}
		s.RequireMaxDuration("the election", 5*time.Second, func() { s.PutValue(sim.FirstKey, "1") })
		s.RequireSuccess("undrain", s.Admin.Undrain(s.NewContext(), 2))
	})
}
