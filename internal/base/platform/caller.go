package platform

import "context"

type callerKey struct{}

// WithCaller returns a context whose detached transactions name caller to their leaders.
func WithCaller(ctx context.Context, caller string) context.Context {
	return context.WithValue(ctx, callerKey{}, caller)
}

// GetCaller returns the argument of WithCaller, or "".
func GetCaller(ctx context.Context) string {
	caller, _ := ctx.Value(callerKey{}).(string)
	return caller
}
