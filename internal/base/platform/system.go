package platform

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"time"

	"github.com/handoffdb/handoffdb/internal/util/wait"
)

// FromContext returns the platform that NewContext stored in ctx or, without
// one, that of the operating system.
func FromContext(ctx context.Context) Platform {
	if platform, ok := ctx.Value(contextKey{}).(Platform); ok {
		return platform
	}
	return system{}
}

var monotonicOrigin = time.Now()

// system is the Platform of the operating system.
type system struct {
	socketAddresses map[string]string
	// meter may be nil.
	meter *transferMeter
}

// NewRedirectingContext returns a context with the operating system's Platform, whose networks
// dial socketAddress for the node at address.
func NewRedirectingContext(ctx context.Context, address, socketAddress string) context.Context {
	return NewContext(ctx, system{socketAddresses: map[string]string{address: socketAddress}})
}

func (system) GetMonotonicTime() time.Duration { return time.Since(monotonicOrigin) }

func (system) GetWallTime() int64 { return time.Now().UnixNano() }

func (system) GetRandom() uint64 { return rand.Uint64() }

func (system) Sleep(ctx context.Context, duration time.Duration) error {
	return wait.Sleep(ctx, duration)
}

func (system) WithTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(parent, timeout)
}

func (system) GetRemainingTime(ctx context.Context) (remaining time.Duration, hasDeadline bool) {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		return 0, false
	}
	return time.Until(deadline), true
}

func (system) Go(task func()) { go task() }

func (s system) NewNetwork(tlsConfig *tls.Config) Network {
	n := newNetwork(tlsConfig)
	n.socketAddresses, n.meter = s.socketAddresses, s.meter
	return n
}
