package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/handoffdb/handoffdb/api"
	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
)

// cancelDelay lets a cancelled call release its locks. After a pause, a gateway reads stale calls
// together with their cancellations. Such a call may lock a key before it learns that its
// transaction has aborted, and that lock would otherwise remain for 2 seconds.
const cancelDelay = 500 * time.Millisecond

var errStopping = status.Error(codes.Unavailable, "the gateway is stopping")

// batchStream runs the calls of one Batch stream, and coalesces their results.
//
// Invariant: a call holds one of connection.batchSlots from its start until its result has left
// completed. A send to completed therefore never blocks.
type batchStream struct {
	service    *streamService
	stream     gatewayapi.Gateway_BatchServer
	connection *connection
	// completed is closed once endErr is set and no call is running.
	completed chan *batchedCall

	mutex sync.Mutex
	// endErr is why no further call starts. It is io.EOF after the caller's last message.
	endErr error
	// cancelByID has an entry for each running call.
	cancelByID map[uint64]context.CancelFunc
	// cancelTimers has one for each of those that the caller has cancelled.
	cancelTimers map[uint64]*time.Timer
}

func (s *streamService) Batch(stream gatewayapi.Gateway_BatchServer) error {
	// A gateway that cannot serve the caller must not announce its node.
	if _, err := s.getClient(stream.Context()); err != nil {
		return err
	}
	if err := stream.Send(&gatewayapi.BatchResponse{NodeId: s.config.NodeID}); err != nil {
		return err
	}
	b := &batchStream{
		service: s, stream: stream, connection: getConnection(stream.Context()),
		completed: make(chan *batchedCall, maxStreamsPerConnection), cancelByID: map[uint64]context.CancelFunc{}, cancelTimers: map[uint64]*time.Timer{},
	}
	defer context.AfterFunc(s.accepting, func() { b.endInput(errStopping) })()
	go func() { b.endInput(b.receiveCalls()) }()
	if b.sendResults(); errors.Is(b.endErr, io.EOF) {
		return nil
	}
	return b.endErr
}

func (b *batchStream) receiveCalls() error {
	for {
		request, err := readBatchRequest(b.stream.Context())
		if err != nil {
			return err
		}
		for _, call := range request.Calls {
			if err := b.startCall(call); err != nil {
				return err
			}
		}
		for _, id := range request.CancelledIds {
			b.cancelCall(id)
		}
	}
}

// startCall blocks while the connection has too many calls, so further ones queue in the caller.
func (b *batchStream) startCall(request *gatewayapi.Call) error {
	ctx := b.stream.Context()
	select {
	case b.connection.batchSlots <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// A stream that stops stays open for its running calls, so the caller needs a result to use another gateway.
	if b.service.accepting.Err() != nil && len(b.cancelByID) > 0 && b.cancelByID[request.Id] == nil {
		refusal := status.Convert(errStopping)
		b.completed <- &batchedCall{result: gatewayapi.Result{Id: request.Id, Code: uint32(refusal.Code()), Message: refusal.Message()}}
		return nil
	}
	if b.endErr != nil || b.cancelByID[request.Id] != nil {
		<-b.connection.batchSlots
		return cmp.Or(b.endErr, newDecodingError(fmt.Errorf("call has id %d, which is that of a running call", request.Id)))
	}
	ctx, b.cancelByID[request.Id] = newCallContext(ctx, request.TimeoutMs)
	b.service.workers.startTask(func() { b.completeCall(b.service.executeCall(ctx, request)) })
	return nil
}

func newCallContext(ctx context.Context, timeoutMs uint32) (context.Context, context.CancelFunc) {
	if timeoutMs == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, time.Duration(timeoutMs)*time.Millisecond)
}

func (b *batchStream) cancelCall(id uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if cancel := b.cancelByID[id]; cancel != nil && b.cancelTimers[id] == nil {
		b.cancelTimers[id] = time.AfterFunc(cancelDelay, cancel)
	}
}

func (b *batchStream) completeCall(call *batchedCall) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.cancelByID[call.result.Id]()
	delete(b.cancelByID, call.result.Id)
	if timer := b.cancelTimers[call.result.Id]; timer != nil {
		timer.Stop()
		delete(b.cancelTimers, call.result.Id)
	}
	b.completed <- call
	b.closeIfEndedLocked()
}

func (b *batchStream) endInput(reason error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.endErr == nil {
		b.endErr = reason
		b.closeIfEndedLocked()
	}
}

func (b *batchStream) closeIfEndedLocked() {
	if b.endErr != nil && len(b.cancelByID) == 0 {
		close(b.completed)
	}
}

// sendResults returns once all calls have ended. A large result ends its message, which takes
// over its reservation.
func (b *batchStream) sendResults() {
	message, messageBytes := &gatewayapi.BatchResponse{}, 0
	for call := range b.completed {
		<-b.connection.batchSlots
		message.Results = append(message.Results, &call.result)
		messageBytes += call.result.SizeVT()
		response := call.reservation
		if response == nil {
			if len(b.completed) == 0 && len(b.connection.batchSlots) > 0 {
				// The scheduler runs this goroutine directly after the call that woke it, ahead of the other runnable calls.
				runtime.Gosched()
			}
			if len(b.completed) > 0 && messageBytes < api.LargeMessageBytes {
				continue
			}
			response = &meteredResponse{connection: b.connection, release: func() {}}
		}
		// A failure cancels the stream, and so the remaining calls.
		if response.message = message; b.stream.SendMsg(response) != nil {
			response.releaseOnce()
		}
		message, messageBytes = &gatewayapi.BatchResponse{}, 0
	}
}
