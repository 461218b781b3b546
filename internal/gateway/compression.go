package gateway

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	_ "google.golang.org/grpc/encoding/gzip" // Limits and quotas apply to the decompressed request.
)

// disableResponseCompression keeps gRPC from answering a compressed request in kind. It would
// free the segments of a meteredResponse, and so its reservation, before their transmission.
func disableResponseCompression(ctx context.Context) {
	if getBatchedCall(ctx) == nil {
		_ = grpc.SetSendCompressor(ctx, encoding.Identity) // It fails only if the caller has left.
	}
}
