package handoff

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

const (
	transferInterval = 2 * time.Millisecond
	// transferAccountCount makes transfers wait for each other's locks after a failover.
	transferAccountCount = 300
)

// runTransfers updates pairs of accounts in an open loop, and returns the longest latency.
func runTransfers(s *sim.Script, duration time.Duration) (maxLatency time.Duration) {
	var transfers []*sim.Future
	drawAccount := func() []byte {
		index := s.DrawInt(0, transferAccountCount-1)
		return fmt.Appendf(nil, "%c%d", 'a'+index%26, index)
	}
	for endTime := s.Now + duration; s.Now < endTime; s.SleepFor(transferInterval) {
		payer, payee, startTime, ctx := drawAccount(), drawAccount(), s.Now, s.NewContext()
		transfers = append(transfers, s.Control.StartTask(func() error {
			defer func() { maxLatency = max(maxLatency, s.Now-startTime) }()
			return s.Store.Run(ctx, func(txn *client.Txn) error {
				if _, err := txn.GetManyForUpdate(ctx, payer, payee); err != nil {
					return err
				}
				return txn.Commit(ctx, client.Put(payer, payee), client.Put(payee, payer))
			})
		}))
	}
	for _, transfer := range transfers {
		s.RequireSuccess("transfer", s.WaitForTask("a transfer", transfer))
	}
	return maxLatency
}

func TestFailoverDelaysTransfersBriefly(t *testing.T) {
	t.Parallel()
	testCases := []struct {
		name        string
		injectFault func(s *sim.Script) (endFault func())
		maxLatency  time.Duration
	}{
		{"kill", func(s *sim.Script) func() {
			s.GetMachine(1).CrashProcess(sim.CrashKill)
			return func() {}
		}, 100 * time.Millisecond},
		{"pause", func(s *sim.Script) func() {
			s.GetMachine(1).Process.IsPaused = true
			return s.GetMachine(1).Process.ResumeExecution
		}, 600 * time.Millisecond},
		{"cut", func(s *sim.Script) func() {
			cut := s.Network.AddFilter(true, func(p *sim.Packet) bool { return p.InvolvesEndpoint(1) })
			return func() { s.Network.RemoveFilter(cut) }
		}, 600 * time.Millisecond},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
				var endFault func()
				s.Schedule(s.DrawDuration(100*time.Millisecond, 200*time.Millisecond), func() { endFault = testCase.injectFault(s) })
				actual := runTransfers(s, time.Second)
				s.Require(actual <= testCase.maxLatency, "the slowest transfer took %v, expected at most %v", actual, testCase.maxLatency)
				endFault()
			})
		})
	}
}

func TestSplitVoteEndsWithoutTimeout(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.SleepFor(time.Second)
		// Both voters become candidates if their pre-votes cross.
		var hasSent [4]bool
		preVotes := s.Network.AddFilter(true, func(p *sim.Packet) bool {
			envelope, _ := p.Message.(*peerpb.PeerMessage)
			message := &pb.Message{}
			isPreVote := envelope.GetPartitionId() == 1 && proto.Unmarshal(envelope.GetRaft().GetMessage(), message) == nil && message.GetType() == pb.MsgPreVote
			if isPreVote {
				hasSent[p.From] = true
			}
			return isPreVote
		})
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		for !hasSent[2] || !hasSent[3] {
			s.SleepFor(time.Millisecond)
		}
		s.Network.RemoveFilter(preVotes)
		s.RequireMaxDuration("the election and a put", 100*time.Millisecond, func() { s.PutValue(sim.FirstKey, "value") })
	})
}
