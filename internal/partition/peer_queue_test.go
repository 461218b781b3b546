package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/partition/admission"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func TestPeerQueueIsBoundedAndKeepsLocalMessages(t *testing.T) {
	const nodeID, peerID = 1, 2
	w := &worker{nodeID: nodeID, metrics: &metrics.Counters{}, replicasByID: map[uint64]*replica{1: {}}, permits: &admission.Window{}}
	w.loop = eventloop.New(func() time.Duration { return 0 }, func() {})
	s := &ReplicaStore{Config: Config{NodeID: nodeID, Metrics: w.metrics}, workers: []*worker{w}}
	message := &peerpb.PeerMessage{PartitionId: 1}
	for range 2 * maxPeerMessageCount {
		s.HandlePeerMessage(peerID, message)
	}
	s.HandlePeerMessage(nodeID, message)
	require.Equal(t, maxPeerMessageCount+1, s.GetBacklog())
	require.EqualValues(t, maxPeerMessageCount, s.Metrics.Get(metrics.PeerMessagesDropped))

	for s.GetBacklog() > 0 {
		w.loop.RunTurn()
	}
	s.HandlePeerMessage(peerID, message)
	require.Equal(t, 1, s.GetBacklog())
}
