// Package connlimit bounds the accepted connections of a process, on all its ports
// together. At the limit it closes an idle connection instead of refusing the new
// one: every client reconnects by itself, and no transaction is tied to a connection.
//
// All methods are safe for concurrent use.
package connlimit

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// sampleCount is the number of connections among which the longest idle one is closed.
	sampleCount = 64
	// minLifetime lets a connection finish its handshake and a request, even if a burst
	// of new ones exceeds the limit. Such a burst is accepted at one limit per minLifetime.
	minLifetime = 100 * time.Millisecond
)

// Limiter holds the connections that count against one limit.
type Limiter struct {
	maxCount int
	evicted  func(remote net.Addr)
	// acceptCount is the clock by which idleness is measured.
	acceptCount atomic.Uint64

	mutex sync.Mutex
	conns map[*Conn]struct{}
}

// NewLimiter returns a limiter that calls evicted for each connection that it closes.
func NewLimiter(maxCount int, evicted func(remote net.Addr)) *Limiter {
	return &Limiter{maxCount: maxCount, evicted: evicted, conns: map[*Conn]struct{}{}}
}

// GetUsage returns the number of connections and their limit.
func (l *Limiter) GetUsage() (count, maxCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.conns), l.maxCount
}

// Add counts a new connection until its Close. At the limit it closes another, for
// which it may block for minLifetime.
func (l *Limiter) Add(accepted net.Conn) *Conn {
	conn := &Conn{Conn: accepted, limiter: l, acceptTime: time.Now()}
	conn.Context, conn.cancel = context.WithCancel(context.Background())
	conn.activityTime.Store(l.acceptCount.Add(1))
	l.mutex.Lock()
	var idle *Conn
	if len(l.conns) >= l.maxCount {
		idle = l.findIdleConn()
		delete(l.conns, idle)
	}
	l.conns[conn] = struct{}{}
	l.mutex.Unlock()
	if idle != nil {
		time.Sleep(minLifetime - time.Since(idle.acceptTime))
		idle.Close()
		l.evicted(idle.RemoteAddr())
	}
	return conn
}

// findIdleConn samples, since a map's iteration starts at a random element.
func (l *Limiter) findIdleConn() (idle *Conn) {
	visitedCount := 0
	for conn := range l.conns {
		if idle == nil || conn.activityTime.Load() < idle.activityTime.Load() {
			idle = conn
		}
		if visitedCount++; visitedCount == sampleCount {
			break
		}
	}
	return idle
}

// CloseStalled closes the connections whose stall check succeeds, and returns their
// remote addresses.
func (l *Limiter) CloseStalled() (remotes []net.Addr) {
	l.mutex.Lock()
	conns := slices.Collect(maps.Keys(l.conns))
	l.mutex.Unlock()
	for _, conn := range conns {
		if isStalled := conn.isStalled.Load(); isStalled != nil && (*isStalled)() {
			conn.Close()
			remotes = append(remotes, conn.RemoteAddr())
		}
	}
	return remotes
}

// Conn is a connection that a Limiter may close.
type Conn struct {
	net.Conn
	// Context ends when the connection is closed.
	Context context.Context

	cancel       context.CancelFunc
	limiter      *Limiter
	acceptTime   time.Time
	activityTime atomic.Uint64
	isStalled    atomic.Pointer[func() bool]
}

// GetContext returns c.Context.
func (c *Conn) GetContext() context.Context { return c.Context }

// RecordActivity marks the connection as in use. Read calls it.
func (c *Conn) RecordActivity() { c.activityTime.Store(c.limiter.acceptCount.Load()) }

// SetStallCheck sets the function that CloseStalled calls.
func (c *Conn) SetStallCheck(isStalled func() bool) { c.isStalled.Store(&isStalled) }

func (c *Conn) Read(data []byte) (int, error) {
	defer c.RecordActivity()
	return c.Conn.Read(data)
}

// Exempt takes the connection out of the limit, and leaves it open.
func (c *Conn) Exempt() {
	c.limiter.mutex.Lock()
	defer c.limiter.mutex.Unlock()
	delete(c.limiter.conns, c)
}

// Close may be called repeatedly.
func (c *Conn) Close() error {
	c.Exempt()
	c.cancel()
	return c.Conn.Close()
}

// WrapListener returns a listener whose connections are each a *Conn of l.
func (l *Limiter) WrapListener(inner net.Listener) net.Listener { return listener{inner, l} }

type listener struct {
	net.Listener
	limiter *Limiter
}

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.limiter.Add(conn), nil
}
