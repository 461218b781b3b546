package gateway

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/internal/router"
)

// limitScans makes a scan wait until few enough others are in progress.
func limitScans(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	c := getConnection(stream.Context())
	return c.limits.runCall(func() error {
		if info.FullMethod != gatewayapi.Gateway_Scan_FullMethodName {
			return handler(service, stream)
		}
		scan := &scanStream{ServerStream: stream, connection: c}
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
	connection *connection
	isCounted  bool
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
		s.connection.scans.Release(1)
	}
}

// Resume implements router.Suspender.
func (s *scanStream) Resume(ctx context.Context) {
	s.isCounted = s.connection.scans.Wait(ctx, 1) == nil
}

func (s *scanStream) SendMsg(page any) error {
	response := &meteredResponse{message: page.(proto.Message), connection: s.connection, share: s.connection.scans, release: func() {}}
	if proto.Size(response.message) >= api.LargeMessageBytes {
		transmitted := make(chan struct{})
		response.release, s.transmitted = func() { close(transmitted) }, transmitted
	}
	return s.connection.scans.runTransfer(func() error { return s.ServerStream.SendMsg(response) })
}

// waitForTransmission blocks while gRPC holds a large page, which SendMsg only enqueues.
func (s *scanStream) waitForTransmission() {
	if s.transmitted == nil {
		return
	}
	s.connection.scans.startCount.Add(1)
	defer s.connection.scans.endCount.Add(1)
	select {
	case <-s.transmitted:
	case <-s.ServerStream.Context().Done():
	}
}
