package gateway

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
)

const (
	// maxHoldDuration is how long an unanswered request keeps its reservation, for which
	// all calls wait. It may be waiting for a lock, which only a later call releases.
	maxHoldDuration = time.Second
	// maxOverdueBytes is the size of the large requests that have outlasted their
	// reservations, at which further ones are refused.
	maxOverdueBytes = 128 << 20
)

// requestReservation is the memory of one call's request.
type requestReservation struct {
	connection *connection
	// encodedBytes are reserved in connection.requests, and overheadBytes in connection.decodedRequests.
	encodedBytes, overheadBytes int
	// holdTimer is nil unless the bytes stay reserved after receiveRequest.
	holdTimer *time.Timer
	// refusal is set if the request exceeds wirescan.MaxElementCount.
	refusal error
}

type reservationKey struct{}

// meterRequest makes a call wait for memory before it reads its request. It also counts a unary
// call, as limitScans counts a stream.
func meterRequest(ctx context.Context, handle callHandler) error {
	reservation := &requestReservation{connection: getConnection(ctx)}
	defer reservation.endHold()
	run := func() error {
		return handle(context.WithValue(ctx, reservationKey{}, reservation), reservation.receiveRequest)
	}
	if method, _ := grpc.Method(ctx); method == gatewayapi.Gateway_Scan_FullMethodName || method == gatewayapi.Gateway_Batch_FullMethodName {
		return run()
	}
	return reservation.connection.limits.runCall(run)
}

// receiveRequest must be called at most once.
func (r *requestReservation) receiveRequest(ctx context.Context, request proto.Message, receive func(any) error) error {
	encoded, err := r.connection.requests.readRequest(ctx, receive)
	if err != nil {
		return err
	}
	r.encodedBytes = len(encoded)
	err = r.decodeRequest(ctx, encoded, request)
	switch {
	case err != nil || r.encodedBytes < api.LargeMessageBytes && r.overheadBytes == 0:
	case r.connection.limits.overdueBytes.Load() >= maxOverdueBytes:
		err = status.Errorf(codes.Unavailable,
			"the gateway has %d MiB of large requests that are unanswered after %v, which is its limit", maxOverdueBytes>>20, maxHoldDuration)
	default:
		r.startHold()
		return nil
	}
	r.releaseBytes()
	return err
}

// startHold keeps the bytes reserved until endHold, or counts them as overdue after maxHoldDuration.
func (r *requestReservation) startHold() {
	r.holdTimer = time.AfterFunc(maxHoldDuration, func() {
		r.connection.limits.overdueBytes.Add(int64(r.encodedBytes + r.overheadBytes))
		r.releaseBytes()
	})
}

func (r *requestReservation) endHold() {
	switch {
	case r.holdTimer == nil:
	case r.holdTimer.Stop():
		r.releaseBytes()
	default:
		r.connection.limits.overdueBytes.Add(-int64(r.encodedBytes + r.overheadBytes))
	}
}

func (r *requestReservation) releaseBytes() {
	if r.connection.requests.Release(r.encodedBytes); r.overheadBytes > 0 {
		r.connection.decodedRequests.Release(r.overheadBytes)
	}
}
