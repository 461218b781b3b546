package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/handoffdb/handoffdb/api"
	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
)

// startUnsentRequest fills the pool of requests with a call that sends only its headers.
func (g *throttledGateway) startUnsentRequest() {
	g.limits.requests.NewAccount().Charge(gatewayQuotaBytes - api.MaxRequestBytes)
	_, err := g.conn.NewStream(g.Context(), &grpc.StreamDesc{}, gatewayapi.Gateway_Get_FullMethodName)
	require.NoError(g, err)
	synctest.Wait()
}

func TestUnsentRequestIsStalled(t *testing.T) {
	runThrottledGateway(t, 2<<20, func(g *throttledGateway) {
		g.startUnsentRequest()
		require.True(g, g.isClosedWithin(3))
	})
}

// isClosedDuringRequests starts a Get with keyBytes before each of up to checkCount stall checks.
func (g *throttledGateway) isClosedDuringRequests(checkCount, keyBytes int) bool {
	for range checkCount {
		if g.startGet(keyBytes, time.Second); g.isClosedWithin(1) {
			return true
		}
	}
	return false
}

// startGet ignores the result, since only the bytes of the request matter.
func (g *throttledGateway) startGet(keyBytes int, timeout time.Duration) {
	g.workers.Go(func() {
		ctx, cancel := context.WithTimeout(g.Context(), timeout)
		defer cancel()
		_, _ = g.caller.Get(ctx, &gatewayapi.GetRequest{Key: make([]byte, keyBytes)})
	})
}

func TestOtherRequestsDoNotHideUnsentRequest(t *testing.T) {
	runThrottledGateway(t, 2<<20, func(g *throttledGateway) {
		g.startUnsentRequest()
		require.True(g, g.isClosedDuringRequests(4, 2*minProgressBytes))
	})
}
