package gateway

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/binary"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
)

// maxBatchBytes is what any call may have of unread request, so reading needs no reservation.
const maxBatchBytes = streamWindowBytes

var errBatchTooLarge = status.Errorf(codes.ResourceExhausted,
	"BatchRequest has more than %d bytes or %d calls; divide it, and send a larger request as a unary call", maxBatchBytes, maxStreamsPerConnection)

// messageReader is the part of gRPC's transport stream that tells the size of a message before
// it is read. With RecvMsg, every idle stream would have to reserve api.MaxRequestBytes.
type messageReader interface {
	ReadMessageHeader(header []byte) error
	Read(byteCount int) (mem.BufferSlice, error)
}

// readBatchRequest returns the next message of the stream of ctx, or io.EOF after the last.
func readBatchRequest(ctx context.Context) (*gatewayapi.BatchRequest, error) {
	reader := grpc.ServerTransportStreamFromContext(ctx).(messageReader)
	// gRPC's framing: a compression flag, and a big-endian length.
	var header [5]byte
	if err := reader.ReadMessageHeader(header[:]); err != nil {
		return nil, err
	}
	isCompressed, byteCount := header[0] != 0, binary.BigEndian.Uint32(header[1:])
	if byteCount > maxBatchBytes {
		return nil, errBatchTooLarge
	}
	buffers, err := reader.Read(int(byteCount))
	if err != nil {
		return nil, err
	}
	encoded := encodedRequest(buffers.Materialize())
	if buffers.Free(); isCompressed {
		if encoded, err = decompressBatch(encoded); err != nil {
			return nil, newDecodingError(err)
		} else if len(encoded) > maxBatchBytes {
			return nil, errBatchTooLarge
		}
	}
	request := &gatewayapi.BatchRequest{}
	if err := encoded.decodeInto(request); err != nil {
		return nil, err
	}
	if len(request.Calls) > maxStreamsPerConnection {
		return nil, errBatchTooLarge
	}
	if err := checkKnownFields(request.ProtoReflect()); err != nil {
		return nil, newDecodingError(err)
	}
	return request, nil
}

// decompressBatch stops after the first byte beyond maxBatchBytes.
func decompressBatch(compressed []byte) ([]byte, error) {
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(reader, maxBatchBytes+1))
}
