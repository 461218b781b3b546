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

func TestOtherRequestsDoNotHideUnsentRequest(t *testing.T) {
	runThrottledGateway(t, 2<<20, func(g *throttledGateway) {
		g.startUnsentRequest()
		for range 30 {
			ctx, cancel := context.WithTimeout(g.Context(), time.Second)
			defer cancel()
			g.workers.Go(func() { _, _ = g.caller.Get(ctx, &gatewayapi.GetRequest{Key: make([]byte, 2*minProgressBytes)}) }) // Only its bytes matter.
			if g.isClosedWithin(1) {
				return
			}
		}
		g.Fatal("the connection is open after 30 checks")
	})
}
