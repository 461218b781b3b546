package partition

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/partition/consensus"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

type countingSender struct{ messageCount int }

func (s *countingSender) Send(proto.Message) { s.messageCount++ }
func (s *countingSender) Flush()             {}

type countingNetwork struct{ data, replies countingSender }

func (n *countingNetwork) SetAddress(uint64, string)              {}
func (n *countingNetwork) GetSender(uint64, env.Class) env.Sender { return &n.data }
func (n *countingNetwork) GetReplySender(uint64) env.Sender       { return &n.replies }

func TestOnlyTurnOfResponsesTakesReplySender(t *testing.T) {
	network := &countingNetwork{}
	o := newOutbox(network)
	addMessage := func(kind pb.MessageType) {
		message, err := consensus.DecodeMessage(api.MustMarshal(&pb.Message{Type: kind.Enum(), To: new(uint64(2))}), nil)
		require.NoError(t, err)
		o.addToFrame(1, &message, &peerpb.RaftMessage{})
	}
	requireCounts := func(dataCount, replyCount int) {
		t.Helper()
		o.flushSenders()
		require.Equal(t, countingNetwork{countingSender{dataCount}, countingSender{replyCount}}, *network)
		*network = countingNetwork{}
	}

	addMessage(pb.MsgApp)
	addMessage(pb.MsgAppResp)
	requireCounts(1, 0)

	addMessage(pb.MsgAppResp)
	addMessage(pb.MsgHeartbeatResp)
	requireCounts(0, 1)

	addMessage(pb.MsgAppResp)
	o.sendToPeer(2, env.ClassData, &peerpb.PeerMessage{})
	addMessage(pb.MsgAppResp)
	requireCounts(3, 0)
}
