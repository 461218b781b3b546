package gateway

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStopDoesNotWaitForAHandshake(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := NewServer(Config{})
	go func() { _ = server.Serve(listener) }() // Stop ends it.
	silent, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer silent.Close()
	// The server's settings show that it has begun the handshake.
	_, err = silent.Read(make([]byte, 1))
	require.NoError(t, err)

	timeout := time.AfterFunc(30*time.Second, func() { silent.Close() })
	server.Stop(10 * time.Millisecond)
	require.True(t, timeout.Stop(), "Stop returned only after the caller had closed its connection")
}
