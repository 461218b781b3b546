package e2e

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"

	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/internal/gateway"
)

func TestGatewayRefusesCallsForAnotherCluster(t *testing.T) {
	c := startCluster(t)
	c.commitRows(rows{"alice": "100"})
	target := gatewayapi.NewGatewayClient(c.dialGateway(1))
	begun := c.beginOnGateway(target, "alice")
	for _, testCase := range []struct {
		identity string
		expected codes.Code
	}{
		{"0123456789abcdef0123456789abcdef", codes.Unavailable},
		{"wallet", codes.Unavailable},
		{"", codes.Unavailable},
		{string(c.store.GetClusterIdentity()), codes.OK},
	} {
		ctx := metadata.AppendToOutgoingContext(c.ctx, gateway.ClusterIdentityHeader, testCase.identity)
		_, err := target.Begin(ctx, &gatewayapi.BeginRequest{Key: []byte("alice")})
		c.requireCode(err, testCase.expected)
		_, err = target.Get(ctx, &gatewayapi.GetRequest{Key: []byte("alice")})
		c.requireCode(err, testCase.expected)
		pages, err := target.Scan(ctx, &gatewayapi.ScanRequest{})
		c.requireSuccess(err)
		_, err = pages.Recv()
		c.requireCode(err, testCase.expected)
		_, err = target.Commit(ctx, &gatewayapi.CommitRequest{Token: begun.Token, Operations: []*gatewayapi.Operation{newCredit("alice")}})
		c.requireCode(err, testCase.expected)
		// Had a refused query aborted the transaction, the last commit would fail.
		_, err = target.GetStatus(ctx, &gatewayapi.GetStatusRequest{TransactionId: begun.TransactionId})
		c.requireCode(err, testCase.expected)
	}
	c.requireRows(rows{"alice": "101"})
}
