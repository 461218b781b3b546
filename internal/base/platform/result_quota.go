package platform

import (
	"context"
	"fmt"
)

// DiscardedResultError reports a detached statement that has run to its end, but had no memory
// for its result. It holds all its locks, so its repetition does not wait for them.
type DiscardedResultError struct{ ByteCount int }

func (e *DiscardedResultError) Error() string {
	return fmt.Sprintf("no memory for the statement's result of %d bytes", e.ByteCount)
}

type resultQuotaKey struct{}

// WithResultQuota returns a context whose detached statements call reserve with the total size of
// a large result that they have collected so far. After false they return a *DiscardedResultError.
func WithResultQuota(ctx context.Context, reserve func(byteCount int) (isGranted bool)) context.Context {
	return context.WithValue(ctx, resultQuotaKey{}, reserve)
}

// ReserveResult calls the argument of WithResultQuota. Without one it reports true.
func ReserveResult(ctx context.Context, byteCount int) (isGranted bool) {
	reserve, hasQuota := ctx.Value(resultQuotaKey{}).(func(int) bool)
	return !hasQuota || reserve(byteCount)
}
