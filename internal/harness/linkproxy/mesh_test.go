package linkproxy

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

// connection is both ends of one connection through a proxy.
type connection struct{ dialer, acceptor net.Conn }

// connectPair starts a mesh of two nodes and connects each to the other.
func connectPair(t testing.TB) (mesh *Mesh, forward, backward connection) {
	listeners, addresses := map[uint64]net.Listener{}, map[uint64]string{}
	for _, nodeID := range []uint64{1, 2} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close() })
		listeners[nodeID], addresses[nodeID] = listener, listener.Addr().String()
	}
	mesh, err := Start(addresses)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(mesh.Close)
	connect := func(l link) (c connection) {
		if c.dialer, err = net.Dial("tcp", mesh.proxies[l].listener.Addr().String()); err != nil {
			t.Fatal(err)
		}
		if c.acceptor, err = listeners[l.toNodeID].Accept(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { c.dialer.Close(); c.acceptor.Close() })
		return c
	}
	return mesh, connect(link{1, 2}), connect(link{2, 1})
}

func (c connection) sendAndClose(t *testing.T, message string) {
	if _, err := io.WriteString(c.dialer, message); err != nil {
		t.Fatal(err)
	}
	c.dialer.Close()
}

func (c connection) receiveAll(timeout time.Duration) (string, error) {
	if err := c.acceptor.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return "", err
	}
	received, err := io.ReadAll(c.acceptor)
	return string(received), err
}

func TestCutSilencesOneDirectionUntilHealed(t *testing.T) {
	mesh, forward, backward := connectPair(t)
	mesh.Cut(1, 2)
	forward.sendAndClose(t, "held")
	backward.sendAndClose(t, "forwarded")

	if received, err := backward.receiveAll(time.Minute); received != "forwarded" || err != nil {
		t.Errorf("link from node 2 delivered %q, %v, expected %q and the end of the stream", received, err, "forwarded")
	}
	if received, err := forward.receiveAll(50 * time.Millisecond); received != "" || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("cut link delivered %q, %v, expected silence", received, err)
	}
	mesh.Heal()
	if received, err := forward.receiveAll(time.Minute); received != "held" || err != nil {
		t.Errorf("healed link delivered %q, %v, expected %q and the end of the stream", received, err, "held")
	}
}

func TestCloseEndsCutConnections(t *testing.T) {
	mesh, forward, _ := connectPair(t)
	mesh.Isolate(1)
	mesh.Close()
	if received, err := forward.receiveAll(time.Minute); received != "" || err != nil {
		t.Errorf("closed mesh delivered %q, %v, expected the end of the stream", received, err)
	}
}
