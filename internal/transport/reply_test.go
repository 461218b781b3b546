package transport

import (
	"crypto/tls"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func (n *testNode) sendReply(nodeID, number uint64) {
	sender := n.GetReplySender(nodeID)
	sender.Send(&peerpb.PeerMessage{PartitionId: number, Body: &peerpb.PeerMessage_RaftFrame{RaftFrame: []byte{0}}})
	sender.Flush()
}

// connectForReplies gives leader, which is node 1, a data connection to follower, which is node 2 and has pinged it.
func connectForReplies(t *testing.T, leader, follower *testNode) {
	leader.SetAddress(2, follower.getAddress())
	follower.SetAddress(1, leader.getAddress())
	follower.sendMessage(1, env.ClassControl, 1)
	leader.expectMessage(t, 2, 1)
	leader.sendMessage(2, env.ClassData, 2)
	follower.expectMessage(t, 1, 2)
}

func (n *testNode) getInbound(nodeID uint64, class env.Class) *Conn {
	p := n.getPeer(nodeID)
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.inbound[class]
}

func TestReplyReturnsOnConnectionOfItsReceiver(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, config *tls.Config) {
		options := NetworkOptions{GetTLS: func() *tls.Config { return config }}
		leader, follower := startNode(t, 1, 1, options), startNode(t, 2, 1, options)
		connectForReplies(t, leader, follower)
		follower.sendReply(1, 3)
		leader.expectMessage(t, 2, 3)
		require.Nil(t, leader.getInbound(2, env.ClassData), "data connection of the follower")
	})
}

func TestReplyTakesOwnConnectionAfterOtherHasEnded(t *testing.T) {
	leader, follower := startNode(t, 1, 1, NetworkOptions{}), startNode(t, 2, 1, NetworkOptions{})
	connectForReplies(t, leader, follower)
	follower.getInbound(1, env.ClassData).Abort()
	follower.sendReply(1, 3)
	leader.expectMessage(t, 2, 3)
}

func TestReplyTakesOwnConnectionToEarlierRelease(t *testing.T) {
	leader, follower := startNode(t, 1, 1, NetworkOptions{}), startNode(t, 2, 1, NetworkOptions{})
	follower.SetAddress(1, leader.getAddress())
	tcp, err := peerDialer{}.connectToPeer(t.Context(), "tcp", follower.getAddress())
	require.NoError(t, err)
	defer tcp.Close()
	greeting := hello{MinVersion: 1, MaxVersion: 1, Kind: kindPeer, Class: env.ClassData, Source: leader.options.Local, DestinationID: 2}
	require.NoError(t, writeHandshake(tcp, greeting))
	require.NoError(t, readHandshake(tcp, &reply{}))
	frame, err := appendFrame(nil, &peerpb.PeerMessage{PartitionId: 1}, api.MaxPeerMessageBytes)
	require.NoError(t, err)
	_, err = tcp.Write(frame)
	require.NoError(t, err)
	follower.expectMessage(t, 1, 1)

	follower.sendReply(1, 2)
	leader.expectMessage(t, 2, 2)
}

func TestReplyOfPreviousProcessIsDropped(t *testing.T) {
	testCases := map[string]func(t *testing.T, leader, previous, current *testNode){
		"successor was admitted": func(t *testing.T, leader, _, current *testNode) {
			require.NoError(t, leader.options.Epochs.Admit(2, current.options.Local.getProcess(), func() string { return "" }))
		},
		// The leader then dials the previous process again, which the order of handshakes alone excludes.
		"successor was heard": func(t *testing.T, leader, previous, current *testNode) {
			current.sendMessage(1, env.ClassControl, 3)
			leader.expectMessage(t, 2, 3)
			require.Error(t, receiveValue(t, previous.serveErrors))
			leader.sendMessage(2, env.ClassData, 4)
			previous.expectMessage(t, 1, 4)
		},
	}
	for name, replaceProcess := range testCases {
		t.Run(name, func(t *testing.T) {
			leader, previous := startNode(t, 1, 1, NetworkOptions{}), startNode(t, 2, 1, NetworkOptions{Local: Identity{Epoch: 1}})
			current := startNode(t, 2, 2, NetworkOptions{Local: Identity{Epoch: 2}})
			current.SetAddress(1, leader.getAddress())
			connectForReplies(t, leader, previous)
			replaceProcess(t, leader, previous, current)

			// The leader closes the connection at the second message, and so after it has handled the first.
			previous.sendReply(1, 5)
			previous.GetReplySender(1).Send(&peerpb.PeerMessage{PartitionId: 6})
			previous.GetReplySender(1).Flush()
			require.Error(t, receiveValue(t, previous.serveErrors))
			require.Empty(t, leader.messages)
		})
	}
}

func TestReplyNeedsCertificateOfNode(t *testing.T) {
	config := newTLSConfig(t)
	options := NetworkOptions{
		GetTLS:    func() *tls.Config { return config },
		Authorize: func(*tls.ConnectionState, bool) error { return errors.New("certificate is not that of a node") },
	}
	leader, follower := startNode(t, 1, 1, options), startNode(t, 2, 1, options)
	connectForReplies(t, leader, follower)
	follower.sendReply(1, 3)
	require.Error(t, receiveValue(t, follower.serveErrors))
	require.Empty(t, leader.messages)
}

func TestRepliesKeepOwnConnectionOpen(t *testing.T) {
	leader, follower := startNode(t, 1, 1, NetworkOptions{}), startNode(t, 2, 1, NetworkOptions{})
	connectForReplies(t, leader, follower)
	follower.sendReply(1, 3)
	l := &follower.getPeer(1).links[env.ClassData]
	require.Eventually(t, func() bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return l.remote == leader.options.Local && l.isUsed
	}, testTimeout, time.Millisecond, "the follower has no data connection")
}
