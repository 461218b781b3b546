package sim

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// wipeDiskWithHeldProbes restarts node 3 with an empty disk, and returns the function that
// delivers its recovery probes to the leader of partition 1.
func (s *script) wipeDiskWithHeldProbes() (deliver func()) {
	probed := &future{}
	probes := s.network.addFilter(true, func(p *packet) bool {
		message, _ := p.message.(*peerpb.PeerMessage)
		isProbe := message.GetRecoveryProbe() != nil && message.PartitionId == 1 && p.from == 3 && p.to == 1
		probed.isDone = probed.isDone || isProbe
		return isProbe
	})
	s.wipeDisks(3)
	s.requireSuccess("probe", s.waitForTask("a recovery probe", probed))
	return func() { s.network.removeFilter(probes) }
}

// prepareNewerTerm returns the function that delivers the answer of node 3, from a
// newer term, to the leader of partition 1.
func (s *script) prepareNewerTerm() (deliver func()) {
	answer := &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(uint64(3)), To: new(uint64(1)), Term: new(s.locatePartition(1).Term + 1)}
	message := &peerpb.PeerMessage{PartitionId: 1, Body: &peerpb.PeerMessage_Raft{Raft: &peerpb.RaftMessage{Message: api.MustMarshal(answer)}}}
	return func() { s.getMachine(1).process.node.HandlePeerMessage(3, message) }
}

func TestNewTermDuringSplitKeepsOpenTransactions(t *testing.T) {
	testCases := []struct {
		name    string
		prepare func(*script) func()
		// The split's entry is unacknowledged for delay before the message arrives.
		delay time.Duration
	}{
		{"empty follower", (*script).wipeDiskWithHeldProbes, 0},
		{"newer term", (*script).prepareNewerTerm, 0},
		{"newer term and a slow split", (*script).prepareNewerTerm, 1500 * time.Millisecond},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runScript(t, newScriptConfig(), func(s *script) {
				commitParent, commitChild := s.openIdleTransactions("c", 3, 100), s.openIdleTransactions("e", 3, 100)
				deliver := testCase.prepare(s)
				s.addTrigger(stepSplitEntry, func(link) bool {
					answers := s.network.addFilter(true, func(p *packet) bool {
						return p.to == 1 && decodeRaftMessage(p.message).GetType() == raftpb.MsgAppResp
					})
					s.schedule(testCase.delay, deliver)
					s.schedule(testCase.delay+20*time.Millisecond, func() { s.network.removeFilter(answers) })
					return true
				})
				_, err := s.admin.SplitPartition(s.newContext(), []byte("d"))
				s.requireSuccess("split", err)
				s.sleepFor(time.Second)
				commitParent()
				commitChild()
			})
		})
	}
}
