package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/internal/quota"
	"github.com/handoffdb/handoffdb/internal/router"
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
	// maxHoldDuration is how long an unanswered request keeps its reservation, for which
	// all calls wait. It may be waiting for a lock, which only a later call releases.
	maxHoldDuration = time.Second
	// maxOverdueBytes is the size of the large requests that have outlasted their
	// reservations, at which further ones are refused.
	maxOverdueBytes = 128 << 20
)

// limits bounds the memory of a gateway's calls.
type limits struct {
	requests, responses, scans *quota.Pool
	callCount, overdueBytes    atomic.Int64
}

func newLimits() *limits {
	return &limits{
		requests:  quota.NewPool(gatewayQuotaBytes, connectionQuotaBytes),
		responses: quota.NewPool(gatewayQuotaBytes, connectionQuotaBytes),
		scans:     quota.NewPool(maxScanCount, maxConnectionScanCount),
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

// meterResponse discards a large response for which there is no memory, and repeats its
// call once there is. Every call may be repeated.
func meterResponse(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	response, err := handler(ctx, request)
	if err != nil {
		return nil, err
	}
	byteCount := proto.Size(response.(proto.Message))
	if byteCount < api.LargeMessageBytes {
		return response, nil
	}
	c := getConnection(ctx)
	if !c.responses.TryReserve(byteCount) {
		if err := c.responses.Wait(ctx, byteCount); err != nil {
			return nil, err
		}
		if response, err = handler(ctx, request); err != nil {
			c.responses.Release(byteCount)
			return nil, err
		}
	}
	c.responses.startCount.Add(1)
	release := sync.OnceFunc(func() {
		c.responses.endCount.Add(1)
		c.responses.Release(byteCount)
	})
	// gRPC does not free the buffers that are queued on a connection when it closes.
	stop := context.AfterFunc(c.ctx, release)
	return &meteredResponse{message: response.(proto.Message), release: func() {
		stop()
		release()
	}}, nil
}

// meteredResponse is a response with a reservation. It is the mem.BufferPool of its
// own encoding, and so learns when gRPC has transmitted that.
type meteredResponse struct {
	mem.NopBufferPool
	message proto.Message
	release func()
}

func (r *meteredResponse) Put(*[]byte) { r.release() }

// meteringCodec adds the encoding of a *meteredResponse to a codec.
type meteringCodec struct{ encoding.CodecV2 }

func (c meteringCodec) Marshal(message any) (mem.BufferSlice, error) {
	response, isMetered := message.(*meteredResponse)
	if !isMetered {
		return c.CodecV2.Marshal(message)
	}
	// A repeated call may have a small response, and gRPC returns no small buffer to its pool.
	data, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, 0, api.LargeMessageBytes), response.message)
	if response.message = nil; err != nil {
		response.release()
		return nil, err
	}
	return mem.BufferSlice{mem.NewBuffer(&data, response)}, nil
}

// limitScans makes a scan wait until few enough others are in progress.
func limitScans(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	c := getConnection(stream.Context())
	return c.limits.runCall(func() error {
		if info.FullMethod != gatewayapi.Gateway_Scan_FullMethodName {
			return handler(service, stream)
		}
		scan := &scanStream{ServerStream: stream, scans: c.scans}
		if scan.Resume(stream.Context()); !scan.isCounted {
			return stream.Context().Err()
		}
		defer scan.Suspend()
		defer scan.waitForTransmission()
		return handler(service, scan)
	})
}

// scanStream records whether the caller takes the pages of a scan. The scan is not counted
// while it waits for an unavailable partition, which it mostly does before it holds a page.
type scanStream struct {
	grpc.ServerStream
	scans     *share
	isCounted bool
	// transmitted is closed when gRPC has freed the latest large page. It is nil before the first.
	transmitted chan struct{}
}

func (s *scanStream) Context() context.Context {
	return router.WithSuspender(s.ServerStream.Context(), s)
}

// Suspend implements router.Suspender.
func (s *scanStream) Suspend() {
	if s.isCounted {
		s.isCounted = false
		s.scans.Release(1)
	}
}

// Resume implements router.Suspender.
func (s *scanStream) Resume(ctx context.Context) { s.isCounted = s.scans.Wait(ctx, 1) == nil }

func (s *scanStream) SendMsg(page any) error {
	if message := page.(proto.Message); proto.Size(message) >= api.LargeMessageBytes {
		transmitted := make(chan struct{})
		page = &meteredResponse{message: message, release: func() { close(transmitted) }}
		s.transmitted = transmitted
	}
	return s.scans.runTransfer(func() error { return s.ServerStream.SendMsg(page) })
}

// waitForTransmission blocks while gRPC holds a large page, which SendMsg only enqueues.
func (s *scanStream) waitForTransmission() {
	if s.transmitted == nil {
		return
	}
	s.scans.startCount.Add(1)
	defer s.scans.endCount.Add(1)
	select {
	case <-s.transmitted:
	case <-s.ServerStream.Context().Done():
	}
}
