// Package platform declares everything that the client needs from the outside:
// clocks, randomness, background tasks and request transport. The operating
// system and the simulator each implement it.
//
// The simulator runs client code in coroutines on one thread. Code that uses a
// Platform therefore blocks only in Platform.Sleep and Mailbox.Receive, never
// does so while it holds a mutex, and consults its context only through Err and
// Platform.GetRemainingTime.
package platform

import (
	"context"
	"crypto/tls"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// Platform is the outside world of a client. It is safe for concurrent use.
type Platform interface {
	// GetMonotonicTime returns the time since an arbitrary origin. It is never
	// negative and never decreases.
	GetMonotonicTime() time.Duration
	// GetWallTime returns Unix nanoseconds. It may jump in either direction.
	GetWallTime() int64
	// GetRandom returns a uniformly distributed number.
	GetRandom() uint64
	// Sleep blocks until duration has passed or ctx ends, and returns ctx.Err().
	Sleep(ctx context.Context, duration time.Duration) error
	// WithTimeout is context.WithTimeout on the platform's clock.
	WithTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc)
	// GetRemainingTime returns the time until the deadline of ctx, if it has one.
	GetRemainingTime(ctx context.Context) (remaining time.Duration, hasDeadline bool)
	// Go runs task in the background.
	Go(task func())
	// NewNetwork returns an independent set of connections. A nil tlsConfig
	// selects plaintext.
	NewNetwork(tlsConfig *tls.Config) Network
}

// Network holds one client's connections to nodes. It is safe for concurrent use.
type Network interface {
	// PinCluster is called at most once, before any other method. It limits the network to
	// the cluster with the identity expected or, if that is empty, to the one at endpoints.
	// It fails if those disagree.
	PinCluster(ctx context.Context, endpoints []string, expected api.ClusterIdentity) (*ClusterPin, error)
	// NewMailbox returns an empty mailbox, which the caller must close.
	NewMailbox() Mailbox
	// SendOneWay sends request with Request.id 0. It does not block or retain
	// request, and the request may be lost.
	SendOneWay(address string, request *api.Request)
	// GetProgress returns a number that rises while bytes arrive from address, or those of a large
	// request arrive there. It may fall otherwise.
	GetProgress(address string) int64
	// IsLosingPackets reports whether the machine at address has stopped acknowledging an established
	// connection. That of an overloaded or paused node has not. It is false if that is unknown.
	IsLosingPackets(address string) bool
	// Close transmits the buffered requests and closes the connections. Later
	// requests fail.
	Close()
}

// Mailbox collects the responses to one caller's requests. Only Wake may be
// called concurrently with the other methods.
type Mailbox interface {
	// Send overwrites Request.id and sends request. It does not block or retain
	// request. At most one Delivery with tag follows; a silent node causes none.
	// The node receives the request at most once, or ShedUnexecuted would be unsafe.
	Send(address string, tag uint64, request *api.Request)
	// Receive returns the next delivery. ok is false if timeout passed, ctx
	// ended or Wake was called before one was available.
	Receive(ctx context.Context, timeout time.Duration) (delivery Delivery, ok bool)
	// Wake interrupts the current Receive or, if there is none, the next one
	// that would block. It does not block, and must not be called after Close.
	Wake()
	// Close discards pending and future deliveries. The mailbox is unusable
	// afterwards.
	Close()
}

// Delivery is the result of one Mailbox.Send.
type Delivery struct {
	Tag uint64
	// Response belongs to the receiver. It is nil if the connection failed.
	Response *api.Response
	// Err is the connection's failure. The node may have received the request, unless IsUnsent is set.
	Err      error
	IsUnsent bool
}

type contextKey struct{}

// NewContext returns a context in which FromContext finds platform.
func NewContext(ctx context.Context, platform Platform) context.Context {
	return context.WithValue(ctx, contextKey{}, platform)
}
