package handoff

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// wipeDiskWithHeldProbes restarts node 3 with an empty disk, and returns the function that
// delivers its recovery probes to the leader of partition 1.
func wipeDiskWithHeldProbes(s *sim.Script) (deliver func()) {
	probed := &sim.Future{}
	probes := s.Network.AddFilter(true, func(p *sim.Packet) bool {
		message, _ := p.Message.(*peerpb.PeerMessage)
		isProbe := message.GetRecoveryProbe() != nil && message.PartitionId == 1 && p.From == 3 && p.To == 1
		probed.IsDone = probed.IsDone || isProbe
		return isProbe
	})
	s.WipeDisks(3)
	s.RequireSuccess("probe", s.WaitForTask("a recovery probe", probed))
	return func() { s.Network.RemoveFilter(probes) }
}

// prepareNewerTerm returns the function that delivers the answer of node 3, from a
// newer term, to the leader of partition 1.
func prepareNewerTerm(s *sim.Script) (deliver func()) {
	answer := &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(uint64(3)), To: new(uint64(1)), Term: new(s.LocatePartition(1).Term + 1)}
	message := &peerpb.PeerMessage{PartitionId: 1, Body: &peerpb.PeerMessage_Raft{Raft: &peerpb.RaftMessage{Message: api.MustMarshal(answer)}}}
	return func() { s.GetMachine(1).Process.Node.HandlePeerMessage(3, message) }
}

func TestNewTermDuringSplitKeepsOpenTransactions(t *testing.T) {
	t.Parallel()
	testCases := []struct {
		name    string
		prepare func(*sim.Script) func()
		// The split's entry is unacknowledged for delay before the message arrives.
		delay time.Duration
	}{
		{"empty follower", wipeDiskWithHeldProbes, 0},
		{"newer term", prepareNewerTerm, 0},
		{"newer term and a slow split", prepareNewerTerm, 1500 * time.Millisecond},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
				commitParent, commitChild := openIdleTransactions(s, "c", 3, 100), openIdleTransactions(s, "e", 3, 100)
				deliver := testCase.prepare(s)
				s.AddTrigger(sim.StepSplitEntry, func(sim.Link) bool {
					answers := s.Network.AddFilter(true, func(p *sim.Packet) bool {
						return p.To == 1 && sim.DecodeRaftMessage(p.Message).GetType() == raftpb.MsgAppResp
					})
					s.Schedule(testCase.delay, deliver)
					s.Schedule(testCase.delay+20*time.Millisecond, func() { s.Network.RemoveFilter(answers) })
					return true
				})
				_, err := s.Admin.SplitPartition(s.NewContext(), []byte("d"))
				s.RequireSuccess("split", err)
				s.SleepFor(time.Second)
				commitParent()
				commitChild()
			})
		})
	}
}
