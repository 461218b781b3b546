package gateway

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// maxHoldDuration is how long an unanswered request keeps its reservation, for which
	// all calls wait. It may be waiting for a lock, which only a later call releases.
	maxHoldDuration = time.Second
	// maxOverdueBytes is the size of the large requests that have outlasted their
	// reservations, at which further ones are refused.
	maxOverdueBytes = 128 << 20
)

// meterRequests returns service with unary methods that wait for memory before they
// read their request. gRPC does not tell its size, so they first reserve the largest.
func meterRequests(service grpc.ServiceDesc) *grpc.ServiceDesc {
	service.Methods = slices.Clone(service.Methods)
	for index, method := range service.Methods {
		service.Methods[index].Handler = func(server any, ctx context.Context, decode func(any) error, interceptor grpc.UnaryServerInterceptor) (response any, err error) {
			c, release := getConnection(ctx), func() {}
			defer func() { release() }()
			err = c.limits.runCall(func() (err error) {
				response, err = method.Handler(server, ctx, func(request any) (err error) {
					release, err = c.receiveRequest(ctx, request.(proto.Message), decode)
					return err
				}, interceptor)
				return err
			})
			return response, err
		}
	}
	return &service
}

func (c *connection) receiveRequest(ctx context.Context, request proto.Message, decode func(any) error) (release func(), err error) {
	release = func() {}
	if err := c.requests.Wait(ctx, api.MaxRequestBytes); err != nil {
		return release, status.FromContextError(err).Err()
	}
	err = c.requests.runTransfer(func() error { return decode(request) })
	byteCount := proto.Size(request)
	if byteCount < api.LargeMessageBytes {
		c.requests.Release(api.MaxRequestBytes)
		return release, err
	}
	if c.limits.overdueBytes.Load() >= maxOverdueBytes {
		c.requests.Release(api.MaxRequestBytes)
		return release, status.Errorf(codes.Unavailable,
			"the gateway has %d MiB of large requests that are unanswered after %v, which is its limit", maxOverdueBytes>>20, maxHoldDuration)
	}
	c.requests.Charge(byteCount - api.MaxRequestBytes)
	return c.holdReservation(byteCount), err
}

// holdReservation keeps byteCount reserved bytes until release, or counts them as overdue
// after maxHoldDuration.
func (c *connection) holdReservation(byteCount int) (release func()) {
	timer := time.AfterFunc(maxHoldDuration, func() {
		c.limits.overdueBytes.Add(int64(byteCount))
		c.requests.Release(byteCount)
	})
	return func() {
		if timer.Stop() {
			c.requests.Release(byteCount)
		} else {
			c.limits.overdueBytes.Add(-int64(byteCount))
		}
	}
}
