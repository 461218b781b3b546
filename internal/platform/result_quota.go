package platform

import "context"

type resultQuotaKey struct{}

// WithResultQuota returns a context whose detached statements call reserve with the total size of
// a large result that they have collected so far. After false they fail, and may be repeated.
func WithResultQuota(ctx context.Context, reserve func(byteCount int) (isGranted bool)) context.Context {
	return context.WithValue(ctx, resultQuotaKey{}, reserve)
}

// ReserveResult calls the argument of WithResultQuota. Without one it reports true.
func ReserveResult(ctx context.Context, byteCount int) (isGranted bool) {
	reserve, hasQuota := ctx.Value(resultQuotaKey{}).(func(int) bool)
	return !hasQuota || reserve(byteCount)
}
