package gateway

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/handoffdb/handoffdb/api"
	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
)

// Trailers carry the details of an error, because every gRPC library reads them
// without further packages.
const (
	// FailedKeyTrailer holds the key whose condition failed, or that was busy.
	FailedKeyTrailer = "handoffdb-key-bin"
	// ConditionsTrailer holds a gatewayapi.ConditionReport.
	ConditionsTrailer = "handoffdb-conditions-bin"
	retryAfterTrailer = "handoffdb-retry-after-ms"
	// causeTrailer is "failover" if repeating the statements of the transaction is likely to
	// succeed, and "disk-full" if a rerun is not. It never accompanies an unknown outcome.
	causeTrailer = "handoffdb-cause"
)

// maxMessageBytes keeps the metadata of an error within the 8 KiB that gRPC libraries
// accept by default: at most 1.5 KiB for the percent-encoded message, and 5.4 KiB for
// the longest key, or api.MaxConditionReportBytes, in base64.
const maxMessageBytes = 512

func convertUnaryError(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	response, err := handler(ctx, request)
	return response, convertError(ctx, err)
}

func convertStreamError(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	return convertError(stream.Context(), handler(service, stream))
}

// convertError gives an error of the client its status code and trailers.
func convertError(ctx context.Context, err error) error {
	if err == nil {
		return nil
	}
	if known, isStatus := status.FromError(err); isStatus {
		return status.Error(known.Code(), shortenMessage(known.Message()))
	}
	code, trailer := ClassifyError(err)
	_ = grpc.SetTrailer(ctx, trailer) // It fails only if the caller has left.
	return status.Error(code, shortenMessage(err.Error()))
}

// shortenMessage omits the middle of a long message, which is where it quotes a key.
func shortenMessage(message string) string {
	if len(message) <= maxMessageBytes {
		return message
	}
	const ellipsis = "..."
	const partBytes = (maxMessageBytes - len(ellipsis)) / 2
	return strings.ToValidUTF8(message[:partBytes]+ellipsis+message[len(message)-partBytes:], "")
}

func newRetryTrailer(delay time.Duration) metadata.MD {
	return metadata.Pairs(retryAfterTrailer, strconv.FormatInt(delay.Milliseconds(), 10))
}

// ClassifyError returns the status code and trailers of an error of the client. It falls
// back to UNAVAILABLE, which promises nothing about the outcome.
func ClassifyError(err error) (codes.Code, metadata.MD) {
	var (
		unknown    *client.OutcomeUnknownError
		failed     *client.ConditionError
		overloaded *client.OverloadedError
		busy       *client.BusyKeyError
	)
	switch {
	case !errors.As(err, &unknown) && errors.As(err, &busy):
		// It may match the deadline too, whose code would not say that the transaction has ended.
		return codes.Aborted, metadata.Join(metadata.Pairs(FailedKeyTrailer, string(busy.Key)), newRetryTrailer(busy.RetryAfter))
	case errors.Is(err, context.DeadlineExceeded):
		return codes.DeadlineExceeded, nil
	case errors.Is(err, context.Canceled):
		return codes.Canceled, nil
	case unknown != nil && errors.Is(err, client.ErrOutcomeExpired):
		return codes.NotFound, nil
	case unknown != nil && !errors.As(err, &overloaded):
		return codes.Unavailable, nil
	case errors.Is(err, client.ErrCommitted):
		return codes.AlreadyExists, nil
	case errors.As(err, new(*client.AbortedError)) && errors.Is(err, client.ErrContextLost):
		return codes.Aborted, metadata.Pairs(causeTrailer, "failover")
	case errors.As(err, new(*client.AbortedError)), errors.Is(err, client.ErrSnapshotExpired):
		return codes.Aborted, nil
	case errors.As(err, &failed):
		report := &gatewayapi.ConditionReport{OtherFailedKeys: failed.OtherFailedKeys, PassedKeys: failed.PassedKeys}
		return codes.FailedPrecondition, metadata.Pairs(FailedKeyTrailer, string(failed.Key), ConditionsTrailer, string(api.MustMarshal(report)))
	case errors.As(err, &overloaded) && unknown == nil && errors.Is(err, client.ErrDiskFull):
		return codes.ResourceExhausted, metadata.Join(metadata.Pairs(causeTrailer, "disk-full"), newRetryTrailer(overloaded.RetryAfter))
	case errors.As(err, &overloaded):
		return codes.ResourceExhausted, newRetryTrailer(overloaded.RetryAfter)
	case errors.Is(err, client.ErrFeedNotFound), errors.Is(err, client.ErrSnapshotNotFound):
		return codes.NotFound, nil
	case errors.Is(err, client.ErrFeedExpired):
		return codes.OutOfRange, nil
	case errors.Is(err, client.ErrFeedInterrupted):
		return codes.DataLoss, nil
	case errors.As(err, new(*client.InvalidError)), errors.Is(err, client.ErrSnapshotPending):
		return codes.InvalidArgument, nil
	}
	return codes.Unavailable, nil
}
