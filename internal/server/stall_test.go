package server_test

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/transport"
)

// startPausingProxy returns an address that forwards to target. It pauses each connection
// for pauseDuration after its first byteCount bytes to target.
func startPausingProxy(t *testing.T, target string, byteCount int64, pauseDuration time.Duration) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	forward := func(source net.Conn) {
		defer source.Close()
		destination, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		go func() {
			defer destination.Close()
			_, _ = io.CopyN(destination, source, byteCount) // The client sees any failure.
			time.Sleep(pauseDuration)
			_, _ = io.Copy(destination, source)
		}()
		_, _ = io.Copy(source, destination)
	}
	go func() {
		for source, err := listener.Accept(); err == nil; source, err = listener.Accept() {
			go forward(source)
		}
	}()
	return listener.Addr().String()
}

func TestClientsThatPauseInsideLargeRequestsStayConnected(t *testing.T) {
	// These requests exceed the node's quota.
	const connectionCount, requestBytes = 36, 4_000_000
	node := startCluster(t, localcluster.Options{NodeCount: 1}).Nodes[0]
	address := startPausingProxy(t, node.Address, requestBytes/2, 2500*time.Millisecond)
	request := &api.Request{Id: 1, PartitionId: 1, RangeGeneration: 1, Body: &api.Request_Read{Read: &api.Read{Keys: [][]byte{make([]byte, requestBytes)}}}}
	runConcurrently(t, connectionCount, func(int) error {
		conn, err := transport.Dial(t.Context(), address, transport.DialOptions{})
		if err != nil {
			return err
		}
		defer conn.Close()
		conn.Send(request)
		conn.Flush()
		return conn.Receive(&api.Response{})
	})
}
