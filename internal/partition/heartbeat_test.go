package partition

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// A clone of this node has acknowledged another entry at index 2 to the leader of term 3.
func TestHeartbeatCommitsNoEntryOfEarlierTerm(t *testing.T) {
	for _, testCase := range []struct{ entryTerm, expectedIndex uint64 }{{2, 1}, {3, 2}} {
		r, deliver := startFollower(t)
		deliver(pb.MsgApp, 2, testCase.entryTerm, &logpb.LogEntry{Term: testCase.entryTerm})
		heartbeat := &pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: new(uint64(3)), Commit: new(uint64(2))}
		r.handleRaftMessage(2, &peerpb.RaftMessage{Message: api.MustMarshal(heartbeat)})
		if r.processReady(); r.getAppliedIndex() != testCase.expectedIndex {
			t.Errorf("with an entry of term %d, the applied index is %d, expected %d", testCase.entryTerm, r.getAppliedIndex(), testCase.expectedIndex)
		}
	}
}
