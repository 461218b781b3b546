// Package gatewaytest calls the gateway's service without gRPC, on the platform of
// each call's context, so that it runs in the simulator.
package gatewaytest

import (
	"context"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/gateway"
)

const (
	// delayInterval is the mean number of calls per delayed one.
	delayInterval = 10
	// maxDelayShift gives delays from 100 µs, within a commit, to 3 s, beyond a split.
	minDelay, maxDelayShift = 100 * time.Microsecond, 15
)

// NewClient returns a gateway on database. It answers some calls with UNAVAILABLE and
// executes them later, without a deadline, as a paused process could.
func NewClient(database *client.Client) gatewayapi.GatewayClient {
	service := gateway.NewService(func(context.Context) (*client.Client, error) { return database, nil })
	return gatewayapi.NewGatewayClient(connection{service})
}

// connection implements grpc.ClientConnInterface.
type connection struct{ service gatewayapi.GatewayServer }

func (c connection) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	if host := platform.FromContext(ctx); host.GetRandom()%delayInterval == 0 {
		host.Go(func() {
			ctx := context.WithoutCancel(ctx)
			_ = host.Sleep(ctx, minDelay<<(host.GetRandom()%(maxDelayShift+1))) // ctx never ends.
			_, _ = c.callMethod(ctx, method, request)                           // The caller has left.
		})
		return status.Error(codes.Unavailable, "the call is delayed")
	}
	result, err := c.callMethod(ctx, method, request)
	if err == nil {
		proto.Merge(response.(proto.Message), result.(proto.Message))
		return nil
	}
	code, trailer := gateway.ClassifyError(err)
	for _, option := range options {
		if destination, isTrailer := option.(grpc.TrailerCallOption); isTrailer {
			*destination.TrailerAddr = trailer
		}
	}
	return status.Error(code, err.Error())
}

func (c connection) callMethod(ctx context.Context, name string, request any) (any, error) {
	for _, method := range gatewayapi.Gateway_ServiceDesc.Methods {
		if name == "/"+gatewayapi.Gateway_ServiceDesc.ServiceName+"/"+method.MethodName {
			return method.Handler(c.service, ctx, func(decoded any) error {
				proto.Merge(decoded.(proto.Message), request.(proto.Message))
				return nil
			}, nil)
		}
	}
	panic("the gateway has no method " + name)
}

func (c connection) NewStream(ctx context.Context, _ *grpc.StreamDesc, _ string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	return &scanStream{service: c.service, pages: pageList{ctx: ctx}}, nil
}

// scanStream runs the whole scan when it is given the request.
type scanStream struct {
	grpc.ClientStream
	service gatewayapi.GatewayServer
	pages   pageList
	err     error
}

func (s *scanStream) SendMsg(request any) error {
	if s.err = s.service.Scan(request.(*gatewayapi.ScanRequest), &s.pages); s.err == nil {
		s.err = io.EOF
	}
	return nil
}

func (s *scanStream) CloseSend() error { return nil }

func (s *scanStream) RecvMsg(response any) error {
	if len(s.pages.unread) == 0 {
		return s.err
	}
	proto.Merge(response.(proto.Message), s.pages.unread[0])
	s.pages.unread = s.pages.unread[1:]
	return nil
}

// pageList is the service's end of a scanStream.
type pageList struct {
	grpc.ServerStream
	ctx    context.Context
	unread []*gatewayapi.ScanResponse
}

func (l *pageList) Context() context.Context { return l.ctx }

func (l *pageList) Send(page *gatewayapi.ScanResponse) error {
	l.unread = append(l.unread, page)
	return nil
}
