package gateway

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
)

// auxiliaryRegistrar registers the health or the reflection service, whose valid requests are
// small. Each has a quota of its own for reading them: a health check must not wait for other
// calls, and an idle reflection stream is always reading.
type auxiliaryRegistrar struct {
	*grpc.Server
	getShare func(*connection) *share
}

func (r auxiliaryRegistrar) RegisterService(service *grpc.ServiceDesc, implementation any) {
	r.Server.RegisterService(interceptRequests(*service, func(ctx context.Context, handle callHandler) error {
		return handle(ctx, r.receiveRequest)
	}), implementation)
}

func (r auxiliaryRegistrar) receiveRequest(ctx context.Context, request proto.Message, receive func(any) error) error {
	requests := r.getShare(getConnection(ctx))
	encoded, err := requests.readRequest(ctx, receive)
	if err != nil {
		return err
	}
	defer requests.Release(len(encoded))
	if len(encoded) >= api.LargeMessageBytes {
		return status.Errorf(codes.InvalidArgument, "request has %d bytes, expected fewer than %d", len(encoded), api.LargeMessageBytes)
	}
	return encoded.decodeInto(request)
}
