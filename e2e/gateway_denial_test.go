package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/api/gateway"
)

func TestFloodOfGatewayDenialsIsThrottled(t *testing.T) {
	c := startSecureCluster(t)
	_, config := c.issueWalletCertificate("wallet")
	stream, err := gateway.NewGatewayClient(c.dialSecureGateway(config)).Batch(c.ctx)
	c.requireSuccess(err)
	const batchCount, callCount = 50, 100
	startTime := time.Now()
	for batchIndex := range uint64(batchCount) {
		request := &gateway.BatchRequest{}
		for index := range uint64(callCount) {
			call := &gateway.Call{Id: batchIndex*callCount + index + 1, Method: "Get", Request: api.MustMarshal(&gateway.GetRequest{Key: []byte("zoe")})}
			request.Calls = append(request.Calls, call)
		}
		c.requireSuccess(stream.Send(request))
		for resultCount := 0; resultCount < callCount; {
			response, err := stream.Recv()
			c.requireSuccess(err)
			for _, result := range response.Results {
				require.EqualValues(t, codes.PermissionDenied, result.Code)
				resultCount++
			}
		}
	}
	require.Greater(t, time.Since(startTime), 3*time.Second)
}
