package sim

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

const (
	transferInterval = 2 * time.Millisecond
	// transferAccountCount makes transfers wait for each other's locks after a failover.
	transferAccountCount = 300
)

// runTransfers updates pairs of accounts in an open loop, and returns the longest latency.
func (s *script) runTransfers(duration time.Duration) (maxLatency time.Duration) {
	var transfers []*future
	drawAccount := func() []byte {
		index := s.drawInt(0, transferAccountCount-1)
		return fmt.Appendf(nil, "%c%d", 'a'+index%26, index)
	}
	for endTime := s.now + duration; s.now < endTime; s.sleepFor(transferInterval) {
		payer, payee, startTime, ctx := drawAccount(), drawAccount(), s.now, s.newContext()
		transfers = append(transfers, s.control.startTask(func() error {
			defer func() { maxLatency = max(maxLatency, s.now-startTime) }()
			return s.store.Run(ctx, func(txn *client.Txn) error {
				if _, err := txn.GetManyForUpdate(ctx, payer, payee); err != nil {
					return err
				}
				return txn.Commit(ctx, client.Put(payer, payee), client.Put(payee, payer))
			})
		}))
	}
	for _, transfer := range transfers {
		s.requireSuccess("transfer", s.waitForTask("a transfer", transfer))
	}
	return maxLatency
}

func TestFailoverDelaysTransfersBriefly(t *testing.T) {
	testCases := []struct {
		name        string
		injectFault func(s *script) (endFault func())
		maxLatency  time.Duration
	}{
		{"kill", func(s *script) func() {
			s.getMachine(1).crashProcess(crashKill)
			return func() {}
		}, 100 * time.Millisecond},
		{"pause", func(s *script) func() {
			s.getMachine(1).process.isPaused = true
			return s.getMachine(1).process.resumeExecution
		}, 600 * time.Millisecond},
		{"cut", func(s *script) func() {
			cut := s.network.addFilter(true, func(p *packet) bool { return p.involvesEndpoint(1) })
			return func() { s.network.removeFilter(cut) }
		}, 600 * time.Millisecond},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runScript(t, newScriptConfig(), func(s *script) {
				var endFault func()
				s.schedule(s.drawDuration(100*time.Millisecond, 200*time.Millisecond), func() { endFault = testCase.injectFault(s) })
				actual := s.runTransfers(time.Second)
				s.require(actual <= testCase.maxLatency, "the slowest transfer took %v, expected at most %v", actual, testCase.maxLatency)
				endFault()
			})
		})
	}
}

func TestSplitVoteEndsWithoutTimeout(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		s.sleepFor(time.Second)
		// Both voters become candidates if their pre-votes cross.
		var hasSent [4]bool
		preVotes := s.network.addFilter(true, func(p *packet) bool {
			envelope, _ := p.message.(*peerpb.PeerMessage)
			message := &pb.Message{}
			isPreVote := envelope.GetPartitionId() == 1 && proto.Unmarshal(envelope.GetRaft().GetMessage(), message) == nil && message.GetType() == pb.MsgPreVote
			if isPreVote {
				hasSent[p.from] = true
			}
			return isPreVote
		})
		s.getMachine(1).crashProcess(crashKill)
		for !hasSent[2] || !hasSent[3] {
			s.sleepFor(time.Millisecond)
		}
		s.network.removeFilter(preVotes)
		s.requireMaxDuration("the election and a put", 100*time.Millisecond, func() { s.putValue(firstKey, "value") })
	})
}
