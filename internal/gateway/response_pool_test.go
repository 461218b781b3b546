package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/internal/util/quota"
)

func TestUnreadScanIsNotStalledUnlessPoolIsFull(t *testing.T) {
	runThrottledGateway(t, 2<<20, func(g *throttledGateway) {
		g.limits.scans = quota.NewPool(2, 1)
		g.startScan(false)
		require.False(g, g.isClosedWithin(10))
		g.limits.scans.NewAccount().Charge(1)
		require.True(g, g.isClosedWithin(1))
	})
}

func TestUnreadResponseIsNotStalledUnlessPoolIsFull(t *testing.T) {
	runThrottledGateway(t, 2<<20, func(g *throttledGateway) {
		stream, err := g.conn.NewStream(g.Context(), &grpc.StreamDesc{}, gatewayapi.Gateway_Get_FullMethodName)
		require.NoError(g, err)
		require.NoError(g, stream.SendMsg(&gatewayapi.GetRequest{Key: make([]byte, testPageBytes)}))
		require.False(g, g.isClosedWithin(10))
		g.limits.responses.NewAccount().Charge(gatewayQuotaBytes)
		require.True(g, g.isClosedWithin(1))
	})
}
