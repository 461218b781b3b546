package gateway

import (
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/handoffdb/handoffdb/internal/util/quota"
)

const (
	// gatewayQuotaBytes bounds the large requests of all connections, and separately their
	// large responses. connectionQuotaBytes is one connection's part of each.
	gatewayQuotaBytes, connectionQuotaBytes = 128 << 20, 32 << 20
	// A scan holds up to three pages. Further ones wait before they begin.
	maxScanCount, maxConnectionScanCount = 256, 64
	// maxCallCount bounds the calls in progress, each of which has a goroutine and may
	// have streamWindowBytes of unread request.
	maxCallCount      = 16384
	streamWindowBytes = 64 << 10
)

// limits bounds the memory of a gateway's calls.
type limits struct {
	requests, responses, scans *quota.Pool
	// partialResults holds the results that calls of Execute are still collecting.
	partialResults *quota.Pool
	// decodedRequests holds what requests with many elements take beyond their encoding.
	decodedRequests                    *quota.Pool
	healthRequests, reflectionRequests *quota.Pool
	callCount, overdueBytes            atomic.Int64
}

func newLimits() *limits {
	return &limits{
		requests:  quota.NewPool(gatewayQuotaBytes, connectionQuotaBytes),
		responses: quota.NewPool(gatewayQuotaBytes, connectionQuotaBytes),
		scans:     quota.NewPool(maxScanCount, maxConnectionScanCount),

		partialResults:     quota.NewPool(gatewayQuotaBytes, connectionQuotaBytes),
		decodedRequests:    quota.NewPool(gatewayQuotaBytes, connectionQuotaBytes),
		healthRequests:     quota.NewPool(gatewayQuotaBytes, connectionQuotaBytes),
		reflectionRequests: quota.NewPool(gatewayQuotaBytes, connectionQuotaBytes),
	}
}

// runCall runs call, unless there are too many. The error makes the caller resend.
func (l *limits) runCall(call func() error) error {
	defer l.callCount.Add(-1)
	if l.callCount.Add(1) > maxCallCount {
		return status.Errorf(codes.Unavailable, "the gateway has %d calls in progress, which is its limit", maxCallCount)
	}
	return call()
}
