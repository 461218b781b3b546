package bench

import (
	"context"
	"crypto/tls"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
)

// maxSkippedSleep is above the client's longest backoff and below the period of
// its keep-alive messages.
const maxSkippedSleep = 100 * time.Millisecond

// noBackoffPlatform makes one production client retry without delay. Whenever
// the client would back off, its clock advances instead.
type noBackoffPlatform struct {
	platform.Platform
	skippedNanoseconds atomic.Int64
}

func (p *noBackoffPlatform) GetMonotonicTime() time.Duration {
	return p.Platform.GetMonotonicTime() + time.Duration(p.skippedNanoseconds.Load())
}

func (p *noBackoffPlatform) Sleep(ctx context.Context, duration time.Duration) error {
	if p.skipDelay(duration) {
		return ctx.Err()
	}
	return p.Platform.Sleep(ctx, duration)
}

func (p *noBackoffPlatform) skipDelay(duration time.Duration) (isSkipped bool) {
	if duration > maxSkippedSleep {
		return false
	}
	p.skippedNanoseconds.Add(int64(max(duration, 0)))
	return true
}

func (p *noBackoffPlatform) NewNetwork(tlsConfig *tls.Config) platform.Network {
	return noBackoffNetwork{p.Platform.NewNetwork(tlsConfig), p}
}

type noBackoffNetwork struct {
	platform.Network
	clock *noBackoffPlatform
}

func (n noBackoffNetwork) NewMailbox() platform.Mailbox {
	return &noBackoffMailbox{Mailbox: n.Network.NewMailbox(), clock: n.clock}
}

// noBackoffMailbox treats a wait with no request outstanding as a backoff.
type noBackoffMailbox struct {
	platform.Mailbox
	clock            *noBackoffPlatform
	outstandingCount int
}

func (m *noBackoffMailbox) Send(address string, tag uint64, request *api.Request) {
	m.outstandingCount++
	m.Mailbox.Send(address, tag, request)
}

func (m *noBackoffMailbox) Receive(ctx context.Context, timeout time.Duration) (platform.Delivery, bool) {
	if m.outstandingCount == 0 && m.clock.skipDelay(timeout) {
		return platform.Delivery{}, false
	}
	delivery, ok := m.Mailbox.Receive(ctx, timeout)
	if ok {
		m.outstandingCount--
	}
	return delivery, ok
}
