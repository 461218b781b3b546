package gateway

import (
	"context"

	"google.golang.org/grpc"

	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/internal/base/platform"
)

// meterPartialResult reserves what an Execute has read while it waits for further responses.
// If there is no memory for that, the call discards its result, and meterResponse repeats it.
//
// Invariant: no call waits for this quota, whose holders may be waiting for that call's locks.
func meterPartialResult(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if info.FullMethod != gatewayapi.Gateway_Execute_FullMethodName {
		return handler(ctx, request)
	}
	account, reservedBytes := getConnection(ctx).partialResults, 0
	defer func() { account.Release(reservedBytes) }()
	return handler(platform.WithResultQuota(ctx, func(byteCount int) (isGranted bool) {
		if isGranted = account.TryReserve(byteCount - reservedBytes); isGranted {
			reservedBytes = byteCount
		}
		return isGranted
	}), request)
}
