package localcluster

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
)

const (
	loopbackHost = "127.0.0.1"
	// Ports lie below the ephemeral range, where an outgoing connection cannot
	// take that of a node which is down.
	firstPort = 12000
	portCount = 18000
	// maxPortAttempts fails the search only if nearly all ports are taken.
	maxPortAttempts = 1000
)

// reserveAddress returns a free loopback address. An abstract Unix socket named
// after the port keeps other clusters from choosing it before the node listens or
// while it is down. The reservation outlasts Stop. It ends with this process, or when
// c is garbage collected.
func (c *Cluster) reserveAddress() (string, error) {
	var lastErr error
	for range maxPortAttempts {
		port := strconv.Itoa(firstPort + rand.IntN(portCount))
		reservation, err := reservePort(port)
		if err != nil {
			lastErr = err
			continue
		}
		listener, err := net.Listen("tcp", net.JoinHostPort(loopbackHost, port))
		if err != nil {
			reservation.Close()
			lastErr = err
			continue
		}
		c.mutex.Lock()
		c.reservations = append(c.reservations, reservation)
		c.mutex.Unlock()
		return listener.Addr().String(), listener.Close()
	}
	return "", fmt.Errorf("no free port from %d to %d: %w", firstPort, firstPort+portCount-1, lastErr)
}

func reservePort(port string) (io.Closer, error) {
	return net.ListenPacket("unixgram", "@handoffdb-port-"+port)
}

func (c *Cluster) releasePorts() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, reservation := range c.reservations {
		reservation.Close()
	}
	c.reservations = nil
}
