package gateway

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
)

type (
	// requestReceiver fills request from receive, which is gRPC's function that reads a message.
	requestReceiver func(ctx context.Context, request proto.Message, receive func(any) error) error
	// callHandler runs a call, whose requests it gets from receiver.
	callHandler func(ctx context.Context, receiver requestReceiver) error
)

// interceptRequests returns service with intercept around each call. Unlike gRPC's unary
// interceptors, it runs before the request is read.
func interceptRequests(service grpc.ServiceDesc, intercept func(context.Context, callHandler) error) *grpc.ServiceDesc {
	service.Methods, service.Streams = slices.Clone(service.Methods), slices.Clone(service.Streams)
	for index, method := range service.Methods {
		service.Methods[index].Handler = func(server any, ctx context.Context, receive func(any) error, interceptor grpc.UnaryServerInterceptor) (response any, err error) {
			disableResponseCompression(ctx)
			err = intercept(ctx, func(ctx context.Context, receiver requestReceiver) (err error) {
				response, err = method.Handler(server, ctx, func(request any) error { return receiver(ctx, request.(proto.Message), receive) }, interceptor)
				return err
			})
			return response, err
		}
	}
	for index, method := range service.Streams {
		service.Streams[index].Handler = func(server any, stream grpc.ServerStream) error {
			disableResponseCompression(stream.Context())
			return intercept(stream.Context(), func(ctx context.Context, receiver requestReceiver) error {
				return method.Handler(server, interceptedStream{stream, ctx, receiver})
			})
		}
	}
	return &service
}

type interceptedStream struct {
	grpc.ServerStream
	ctx      context.Context
	receiver requestReceiver
}

func (s interceptedStream) Context() context.Context { return s.ctx }

func (s interceptedStream) RecvMsg(request any) error {
	return s.receiver(s.ctx, request.(proto.Message), s.ServerStream.RecvMsg)
}
