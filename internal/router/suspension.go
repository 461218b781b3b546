package router

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/platform"
)

// Suspender lets a caller give up a shared resource while only an outage delays its calls.
// Its methods run on the caller's goroutine, and no request is sent between them.
type Suspender interface {
	Suspend()
	// Resume may block until ctx ends.
	Resume(ctx context.Context)
}

type suspenderKey struct{}

// WithSuspender returns a context whose calls use suspender. They must not be concurrent.
func WithSuspender(ctx context.Context, suspender Suspender) context.Context {
	return context.WithValue(ctx, suspenderKey{}, suspender)
}

// WithoutSuspender returns a context for another goroutine than the caller's.
func WithoutSuspender(ctx context.Context) context.Context { return WithSuspender(ctx, nil) }

// isActive reports whether the call waits for anything but the end of an outage.
func (c *Call) isActive() bool {
	if c.isOverloaded {
		refusal, _ := errors.AsType[*ResponseError](c.lastFailure)
		return !refusal.isParticipantUnavailable
	}
	return !c.isParked && !c.isResuming
}

func (b *Batch) receiveDelivery(ctx context.Context, timeout time.Duration) (delivery platform.Delivery, ok bool) {
	if !slices.ContainsFunc(b.calls, (*Call).isActive) {
		if suspender, isSet := ctx.Value(suspenderKey{}).(Suspender); isSet {
			suspender.Suspend()
			defer suspender.Resume(ctx)
		}
	}
	return b.mailbox.Receive(ctx, timeout)
}
