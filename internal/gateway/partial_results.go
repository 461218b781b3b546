package gateway

import (
	"context"

	"google.golang.org/grpc"

	"github.com/handoffdb/handoffdb/api"
	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/internal/platform"
)

// maxResultBytes exceeds the result of any Execute.
const maxResultBytes = api.MaxRequestBytes

// meterPartialResult reserves what an Execute has read while it waits for further responses.
// If there is no memory for that, the call discards it, and is repeated once there is enough
// for any result. It thus never waits for memory while it holds some.
func meterPartialResult(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if info.FullMethod != gatewayapi.Gateway_Execute_FullMethodName {
		return handler(ctx, request)
	}
	account, reservedBytes, isDiscarded := getConnection(ctx).partialResults, 0, false
	defer func() { account.Release(reservedBytes) }()
	response, err := handler(platform.WithResultQuota(ctx, func(byteCount int) bool {
		if isDiscarded = !account.TryReserve(byteCount - reservedBytes); !isDiscarded {
			reservedBytes = byteCount
		}
		return !isDiscarded
	}), request)
	if !isDiscarded {
		return response, err
	}
	account.Release(reservedBytes)
	reservedBytes = 0
	if err := account.Wait(ctx, maxResultBytes); err != nil {
		return nil, err
	}
	reservedBytes = maxResultBytes
	return handler(ctx, request)
}
