// Package activity tells slow work from stalled work. Code that advances records a step in its context, and
// timeouts count from the last step.
package activity

import (
	"context"
	"fmt"
	"time"
)

type contextKey struct{}

// NewContext calls handleStep, which must be safe for concurrent use, for each step in the returned context.
// The step also counts for ctx.
func NewContext(ctx context.Context, handleStep func()) context.Context {
	return context.WithValue(ctx, contextKey{}, func() {
		handleStep()
		RecordStep(ctx)
	})
}

// RecordStep notes that the work of ctx has advanced.
func RecordStep(ctx context.Context) {
	if handleStep, ok := ctx.Value(contextKey{}).(func()); ok {
		handleStep()
	}
}

// WithIdleTimeout returns a context that ends, with a cause, after timeout without a step.
func WithIdleTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("no progress for %v", timeout)) })
	return NewContext(ctx, func() { timer.Reset(timeout) }), func() {
		timer.Stop()
		cancel(nil)
	}
}
