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
	"github.com/handoffdb/handoffdb/internal/platform"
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
		c.responses.excludeMessage(byteCount)
		c.scans.excludeMessage(byteCount)
		return response, nil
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
	c.scans.excludeMessage(byteCount)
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
	once    sync.Once
}

func (r *meteredResponse) Put(*[]byte) { r.once.Do(r.release) }

// cancellationWatcher releases a response whose call had ended by the time that gRPC queued
// it. gRPC drops such a buffer without freeing it.
type cancellationWatcher struct{}

func (cancellationWatcher) HandleRPC(ctx context.Context, event stats.RPCStats) {
	if queued, isQueued := event.(*stats.OutPayload); isQueued && ctx.Err() != nil {
		if response, isMetered := queued.Payload.(*meteredResponse); isMetered {
			response.Put(nil)
		}
	}
}

func (cancellationWatcher) HandleConn(context.Context, stats.ConnStats) {}

func (cancellationWatcher) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context {
	return ctx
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
	// A repeated call may have a small response, and gRPC returns no small buffer to its pool.
	data, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, 0, api.LargeMessageBytes), response.message)
	if response.message = nil; err != nil {
		response.release()
		return nil, err
	}
	return mem.BufferSlice{mem.NewBuffer(&data, response)}, nil
}
