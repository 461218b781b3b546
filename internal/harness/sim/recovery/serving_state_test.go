package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// In each case, a leader reaches a majority of healthy nodes, of which one acknowledges no entry.
func TestPartitionThatCannotCommitIsNotListedAsServing(t *testing.T) {
	t.Parallel()
	testCases := []struct {
		name   string
		config sim.ClusterConfig
		inject func(s *sim.Script) (repair func())
	}{
		{"recovery that began before the term", sim.NewFiveVoterConfig(), func(s *sim.Script) func() {
			cut := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool {
				return p.To == 1 && p.From >= 4 && message.GetRecoveryReply() != nil || message.GetRecoveryProbe().GetRelayNodeId() != 0
			})
			s.GetMachine(1).RestartFrom(s.CopyDisk(1))
			s.SleepFor(time.Second)
			s.TransferLeader(1, 2)
			s.GetMachine(4).CrashProcess(sim.CrashKill)
			s.GetMachine(5).CrashProcess(sim.CrashKill)
			return func() { s.Network.RemoveFilter(cut) }
		}},
		{"lost appends", sim.NewScriptConfig(), func(s *sim.Script) func() {
			cut := s.Network.AddFilter(false, func(p *sim.Packet) bool { return p.To == 2 && sim.GetEntryBytes(p) > 0 })
			s.GetMachine(3).CrashProcess(sim.CrashKill)
			return func() { s.Network.RemoveFilter(cut) }
		}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			sim.RunScript(t, testCase.config, func(s *sim.Script) {
				repair := testCase.inject(s)
				err := s.Store.Put(s.Control.NewTimeoutContext(sim.FailoverTimeout), sim.FirstKey, nil)
				s.Require(err != nil, "the put has succeeded, expected a timeout")
				overview, err := s.Admin.GetOverview(s.NewContext(), &api.GetNodeStatus{})
				s.RequireSuccess("get the overview", err)
				state := overview.Partitions[0].State
				s.Require(state == admin.PartitionUnavailable, "partition 1 has the state %q, expected %q", state, admin.PartitionUnavailable)
				repair()
			})
		})
	}
}
