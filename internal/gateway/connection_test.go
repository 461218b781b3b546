package gateway

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/transport/connlimit"
)

func TestConnectionIsStalledOnlyWithoutTransferredBytes(t *testing.T) {
	for _, name := range []string{"requests", "health", "reflection"} {
		t.Run(name, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			defer listener.Close()
			caller, err := net.Dial("tcp", listener.Addr().String())
			require.NoError(t, err)
			defer caller.Close()
			limiter := connlimit.NewLimiter(1, nil)
			accepted, err := meteredListener{limiter.WrapListener(listener), newLimits(), t.Context()}.Accept()
			require.NoError(t, err)
			c := accepted.(*connection)
			full := map[string]*share{"requests": c.requests, "health": c.healthRequests, "reflection": c.reflectionRequests}[name]
			full.Charge(gatewayQuotaBytes)
			full.startCount.Add(1)
			sender, receiver := caller, accepted
			for range 3 {
				transferBytes(t, sender, receiver, 8<<10)
				require.Empty(t, limiter.CloseStalled(), "connections closed during a transfer")
			}
			const pingBytes = 17
			transferBytes(t, sender, receiver, pingBytes)
			transferBytes(t, receiver, sender, 8<<10)
			require.Len(t, limiter.CloseStalled(), 1, "connections closed after only a ping and opposite traffic")
		})
	}
}

func transferBytes(t *testing.T, sender, receiver net.Conn, byteCount int) {
	_, err := sender.Write(make([]byte, byteCount))
	require.NoError(t, err)
	_, err = io.CopyN(io.Discard, receiver, int64(byteCount))
	require.NoError(t, err)
}
