package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/cluster/processepoch"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// testNode is one process of a node. Messages are numbered by their partition ID.
type testNode struct {
	*Network
	listener    *net.TCPListener
	messages    chan [2]uint64
	disconnects chan uint64
	// serveErrors receives why each inbound connection ended.
	serveErrors chan error
}

func (n *testNode) HandlePeerMessage(fromNodeID uint64, message *peerpb.PeerMessage) {
	n.messages <- [2]uint64{fromNodeID, message.PartitionId}
}

func (n *testNode) HandlePeerDisconnect(nodeID uint64) { n.disconnects <- nodeID }

func startNode(t *testing.T, nodeID, incarnation uint64, options NetworkOptions) *testNode {
	const capacity = 4096
	options.Local = Identity{ClusterID: "wallet", NodeID: nodeID, Incarnation: incarnation, Epoch: options.Local.Epoch}
	options.Logger = slog.New(slog.DiscardHandler)
	var err error
	options.Epochs, err = processepoch.Load(nil, func([]byte) error { return nil })
	require.NoError(t, err)
	node := &testNode{
		Network:  NewNetwork(options),
		messages: make(chan [2]uint64, capacity), disconnects: make(chan uint64, capacity), serveErrors: make(chan error, capacity),
	}
	node.Start(node)
	t.Cleanup(node.Close)
	acceptor := &Acceptor{Local: options.Local}
	if options.GetTLS != nil {
		acceptor.TLS = options.GetTLS()
	}
	node.listener = listen(t, acceptor, func(conn *Conn, err error) {
		if err == nil {
			err = node.Serve(conn)
		}
		node.serveErrors <- err
	})
	return node
}

func (n *testNode) getAddress() string { return n.listener.Addr().String() }

func (n *testNode) sendMessage(nodeID uint64, class env.Class, number uint64) {
	sender := n.GetSender(nodeID, class)
	sender.Send(&peerpb.PeerMessage{PartitionId: number})
	sender.Flush()
}

func (n *testNode) expectMessage(t *testing.T, fromNodeID, number uint64) {
	t.Helper()
	if actual, expected := receiveValue(t, n.messages), [2]uint64{fromNodeID, number}; actual != expected {
		t.Fatalf("received (sender, number) = %v, expected %v", actual, expected)
	}
}

func TestMessagesSentDuringDialArriveInOrder(t *testing.T) {
	const messageCount = 1000
	runWithAndWithoutTLS(t, func(t *testing.T, config *tls.Config) {
		options := NetworkOptions{GetTLS: func() *tls.Config { return config }}
		sender, receiver := startNode(t, 1, 1, options), startNode(t, 2, 1, options)
		sender.SetAddress(2, receiver.getAddress())
		for number := range uint64(messageCount) {
			sender.sendMessage(2, env.ClassData, number)
		}
		for number := range uint64(messageCount) {
			receiver.expectMessage(t, 1, number)
		}
	})
}

func TestClosedAndRefusedControlConnectionsAreReported(t *testing.T) {
	sender, receiver := startNode(t, 1, 1, NetworkOptions{}), startNode(t, 2, 1, NetworkOptions{})
	sender.SetAddress(2, receiver.getAddress())
	sender.sendMessage(2, env.ClassControl, 1)
	receiver.expectMessage(t, 1, 1)

	receiver.listener.Close()
	receiver.Close()
	if nodeID := receiveValue(t, sender.disconnects); nodeID != 2 {
		t.Fatalf("closed connection reported node %d, expected 2", nodeID)
	}
	sender.sendMessage(2, env.ClassControl, 2)
	if nodeID := receiveValue(t, sender.disconnects); nodeID != 2 {
		t.Fatalf("refused connection reported node %d, expected 2", nodeID)
	}

	restarted := startNode(t, 2, 2, NetworkOptions{})
	sender.SetAddress(2, restarted.getAddress())
	sender.sendMessage(2, env.ClassControl, 3)
	restarted.expectMessage(t, 1, 3)
}

func TestPeerAtWrongAddressIsRefused(t *testing.T) {
	sender, other := startNode(t, 1, 1, NetworkOptions{}), startNode(t, 3, 1, NetworkOptions{})
	sender.SetAddress(2, other.getAddress())
	sender.sendMessage(2, env.ClassControl, 1)
	requireRefusal(t, receiveValue(t, other.serveErrors), "expects node 2")
	receiveValue(t, sender.disconnects)
}

func TestAddressOverrideTakesPrecedence(t *testing.T) {
	receiver, other := startNode(t, 2, 1, NetworkOptions{}), startNode(t, 2, 2, NetworkOptions{})
	sender := startNode(t, 1, 1, NetworkOptions{AddressOverrides: map[uint64]string{2: receiver.getAddress()}})
	sender.SetAddress(2, other.getAddress())
	sender.sendMessage(2, env.ClassBulk, 1)
	receiver.expectMessage(t, 1, 1)
}

func TestNewProcessSupersedesPreviousOne(t *testing.T) {
	receiver := startNode(t, 1, 1, NetworkOptions{})
	// Incarnations have no order, so the later process has the lower one here.
	previous, current := startNode(t, 2, 9, NetworkOptions{}), startNode(t, 2, 3, NetworkOptions{})
	previous.SetAddress(1, receiver.getAddress())
	current.SetAddress(1, receiver.getAddress())
	previous.sendMessage(1, env.ClassData, 1)
	receiver.expectMessage(t, 2, 1)

	// This connection's first message is delayed until after the restart.
	greeting := hello{Kind: kindPeer, Class: env.ClassBulk, Source: previous.options.Local, DestinationID: 1}
	session, err := dialSession(t.Context(), peerDialer{}.connectToPeer, receiver.getAddress(), nil, greeting)
	require.NoError(t, err)
	delayed := &Conn{maxSendBytes: api.MaxPeerMessageBytes}
	require.NoError(t, delayed.attach(session, 0))
	defer delayed.Close()

	current.sendMessage(1, env.ClassControl, 2)
	receiver.expectMessage(t, 2, 2)
	delayed.Send(&peerpb.PeerMessage{PartitionId: 3})
	delayed.Flush()
	for range 2 {
		if err := receiveValue(t, receiver.serveErrors); !errors.Is(err, errSuperseded) {
			t.Fatalf("connection of the previous process ended with %v, expected errSuperseded", err)
		}
	}
	current.sendMessage(1, env.ClassControl, 4)
	receiver.expectMessage(t, 2, 4)
}

func TestNothingIsSentToSupersededProcess(t *testing.T) {
	sender := startNode(t, 1, 1, NetworkOptions{})
	superseded, current := startNode(t, 2, 1, NetworkOptions{Local: Identity{Epoch: 1}}), startNode(t, 2, 2, NetworkOptions{Local: Identity{Epoch: 2}})
	require.NoError(t, sender.AdmitPeer(current.options.Local))
	sender.SetAddress(2, superseded.getAddress())
	sender.sendMessage(2, env.ClassControl, 1)
	require.Error(t, receiveValue(t, superseded.serveErrors))
	require.Empty(t, superseded.messages)
	receiveValue(t, sender.disconnects)

	sender.SetAddress(2, current.getAddress())
	sender.sendMessage(2, env.ClassControl, 2)
	current.expectMessage(t, 1, 2)
}

func TestOnlyIdleDataConnectionIsClosed(t *testing.T) {
	sender, receiver := startNode(t, 1, 1, NetworkOptions{IdleTimeout: 50 * time.Millisecond}), startNode(t, 2, 1, NetworkOptions{})
	sender.SetAddress(2, receiver.getAddress())
	sender.sendMessage(2, env.ClassControl, 1)
	receiver.expectMessage(t, 1, 1)
	for number := uint64(2); number < 4; number++ {
		sender.sendMessage(2, env.ClassData, number)
		receiver.expectMessage(t, 1, number)
		if err := receiveValue(t, receiver.serveErrors); !errors.Is(err, io.EOF) {
			t.Fatalf("idle connection ended with %v, expected EOF", err)
		}
	}
	if count := len(receiver.serveErrors) + len(sender.disconnects); count != 0 {
		t.Errorf("%d more connections ended, expected the control connection to stay open", count)
	}
}
