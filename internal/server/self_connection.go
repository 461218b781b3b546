package server

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/base/platform"
)

const (
	// selfConnectTimeout bounds the wait for the node's own port.
	selfConnectTimeout = 2 * time.Second
	// retiredConnectionGracePeriod lets the calls on a replaced connection finish. It is
	// the lifetime of a scan.
	retiredConnectionGracePeriod = client.DefaultTransactionTimeout
)

var errStarting = errors.New("node is starting")

// selfConnection is a connection from a node to its own cluster. It is opened on
// first use, so an idle gateway or console holds no routes or sockets.
type selfConnection[T io.Closer] struct {
	server  *Server
	connect func(context.Context, client.Config) (T, error)

	mutex      sync.Mutex
	connection T
	isOpen     bool
	// identity is the one with which connection was opened.
	identity api.ClusterIdentity
}

func (c *selfConnection[T]) get(ctx context.Context) (_ T, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.server.isReady.Load() {
		return c.connection, c.server.getStartError()
	}
	// After an upgrade, the gateway's tokens must carry the identity.
	if identity := c.server.node.GetClusterRecord().GetClusterIdentity(); !c.isOpen || identity != c.identity {
		c.retireLocked()
		ctx, cancel := context.WithTimeout(ctx, selfConnectTimeout)
		defer cancel()
		c.connection, err = c.connect(c.server.newSelfContext(ctx), c.server.getSelfConfig())
		c.isOpen, c.identity = err == nil, identity
	}
	return c.connection, err
}

// retire makes the next use connect again, with the current certificates.
func (c *selfConnection[T]) retire() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.retireLocked()
}

func (c *selfConnection[T]) retireLocked() {
	if retired := c.connection; c.isOpen {
		time.AfterFunc(retiredConnectionGracePeriod, func() { retired.Close() })
	}
	c.isOpen = false
}

// newSelfContext makes a client reach the node on loopback. Behind NAT or a firewall, a node
// may be unable to dial its own advertised address. The client also gets the node's clamped clock.
func (s *Server) newSelfContext(ctx context.Context) context.Context {
	redirecting := platform.FromContext(platform.NewRedirectingContext(ctx, s.config.Node.Node.Address, s.loopbackAddress))
	return platform.NewContext(ctx, clampedPlatform{redirecting, s})
}

func (s *Server) getSelfConfig() client.Config {
	return client.Config{Endpoints: []string{s.config.Node.Node.Address}, TLS: s.getTLSConfig(), ClusterIdentity: s.node.GetClusterRecord().GetClusterIdentity()}
}
