package gateway

import (
	"context"
	"errors"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/stats"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
)

// meterResponse discards a large response for which there is no memory, and repeats its
// call once there is. Every call may be repeated.
func meterResponse(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	c := getConnection(ctx)
	response, err := meterPartialResult(ctx, request, info, handler)
	discarded, isDiscarded := errors.AsType[*platform.DiscardedResultError](err)
	var byteCount int
	if isDiscarded {
		byteCount = discarded.ByteCount
	} else if err != nil {
		return nil, err
	} else if byteCount = proto.Size(response.(proto.Message)); byteCount < api.LargeMessageBytes {
		return &meteredResponse{message: response.(proto.Message), connection: c, release: func() {}}, nil
	}
	if isDiscarded || !c.responses.TryReserve(byteCount) {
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
	return &meteredResponse{message: response.(proto.Message), connection: c, share: c.responses, release: func() {
		stop()
		release()
	}}, nil
}

// cancellationWatcher releases a response whose call had ended by the time that gRPC queued
// it. gRPC drops such a buffer without freeing it.
type cancellationWatcher struct{}

func (cancellationWatcher) HandleRPC(ctx context.Context, event stats.RPCStats) {
	if queued, isQueued := event.(*stats.OutPayload); isQueued && ctx.Err() != nil {
		if response, isMetered := queued.Payload.(*meteredResponse); isMetered {
			response.releaseOnce()
		}
	}
}

func (cancellationWatcher) HandleConn(context.Context, stats.ConnStats) {}

func (cancellationWatcher) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context {
	return applyPriorityHeader(ctx)
}

func (cancellationWatcher) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context {
	return ctx
}

// meteringCodec adds the encoding of a *meteredResponse to a codec.
type meteringCodec struct{ encoding.CodecV2 }

func (c meteringCodec) Marshal(message any) (mem.BufferSlice, error) {
	response, isMetered := message.(*meteredResponse)
	if !isMetered {
		return c.CodecV2.Marshal(message)
	}
	return response.encodeSegments()
}
