package gateway

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/transport/wirescan"
)

// encodedRequest is the only type that the server's codec receives, so no request is decoded
// before its memory is reserved.
type encodedRequest []byte

func (meteringCodec) Unmarshal(data mem.BufferSlice, target any) error {
	*target.(*encodedRequest) = data.Materialize()
	return nil
}

// readRequest returns the next request of receive, for which len(encoded) bytes stay reserved.
// gRPC does not tell its size, so the largest is reserved during the read.
func (s *share) readRequest(ctx context.Context, receive func(any) error) (encoded encodedRequest, err error) {
	if err := s.Wait(ctx, api.MaxRequestBytes); err != nil {
		return nil, status.FromContextError(err).Err()
	}
	if err = s.runTransfer(func() error { return receive(&encoded) }); err != nil {
		encoded = nil
	}
	s.Charge(len(encoded) - api.MaxRequestBytes)
	return encoded, err
}

// newDecodingError has gRPC's own code for a malformed request. INVALID_ARGUMENT would promise an abort.
func newDecodingError(cause error) error {
	return status.Errorf(codes.Internal, "decode the request: %v", cause)
}

// decodeInto may make request refer to encoded. The generated decoder is faster, but refuses a
// field of the wrong type, which must be kept as an unknown one to abort its transaction.
func (encoded encodedRequest) decodeInto(request proto.Message) error {
	if generated, isGenerated := request.(interface{ UnmarshalVTUnsafe([]byte) error }); isGenerated && generated.UnmarshalVTUnsafe(encoded) == nil {
		return nil
	}
	if err := proto.Unmarshal(encoded, request); err != nil {
		return newDecodingError(err)
	}
	return nil
}

// decodeRequest waits for the memory of many elements before it decodes them. Of a request with
// too many it decodes only the token, with which the service aborts the transaction.
func (r *requestReservation) decodeRequest(ctx context.Context, encoded encodedRequest, request proto.Message) error {
	descriptor := request.ProtoReflect().Descriptor()
	switch overheadBytes, err := wirescan.MeasureOverhead(encoded, descriptor); {
	case errors.Is(err, wirescan.ErrTooManyElements):
		encoded, r.refusal = wirescan.ExtractScalars(encoded, descriptor), newInvalidError("%v", err)
	case err != nil:
		return newDecodingError(err)
	case overheadBytes >= wirescan.MinMeteredBytes:
		if err := r.connection.decodedRequests.Wait(ctx, overheadBytes); err != nil {
			return status.FromContextError(err).Err()
		}
		r.overheadBytes = overheadBytes
	}
	return encoded.decodeInto(request)
}

// checkRequest refuses a request that was not decoded completely.
func checkRequest(ctx context.Context, request proto.Message) error {
	if reservation, isMetered := ctx.Value(reservationKey{}).(*requestReservation); isMetered && reservation.refusal != nil {
		return reservation.refusal
	}
	return checkKnownFields(request.ProtoReflect())
}
