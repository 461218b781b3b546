package server

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/client"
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
}

func (c *selfConnection[T]) get(ctx context.Context) (_ T, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.isOpen:
	case !c.server.isReady.Load():
		err = errStarting
	default:
		ctx, cancel := context.WithTimeout(ctx, selfConnectTimeout)
		defer cancel()
		c.connection, err = c.connect(ctx, c.server.getSelfConfig())
		c.isOpen = err == nil
	}
	return c.connection, err
}

// retire makes the next use connect again, with the current certificates.
func (c *selfConnection[T]) retire() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if retired := c.connection; c.isOpen {
		time.AfterFunc(retiredConnectionGracePeriod, func() { retired.Close() })
	}
	c.isOpen = false
}

func (s *Server) getSelfConfig() client.Config {
	return client.Config{Endpoints: []string{s.config.Node.Node.Address}, TLS: s.getTLSConfig()}
}
