package linkproxy

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/internal/util/wait"
)

// bufferBytes is the most that one direction forwards in one write.
const bufferBytes = 64 << 10

const acceptRetryInterval = 10 * time.Millisecond

// proxy forwards the connections of one ordered pair of nodes.
type proxy struct {
	link
	listener net.Listener
	delays   *delays
	// linkDelay is added to the delay of each direction, in nanoseconds.
	linkDelay atomic.Int64

	mutex sync.Mutex
	// address is empty until the destination exists.
	address string
	// healed is closed while the proxy forwards.
	healed chan struct{}
	isCut  bool
}

func newProxy(link link, listener net.Listener, address string, delays *delays) *proxy {
	p := &proxy{link: link, delays: delays, listener: listener, address: address, healed: make(chan struct{})}
	close(p.healed)
	return p
}

func (p *proxy) getDelay(senderID uint64) time.Duration {
	return p.delays.getDelay(senderID) + time.Duration(p.linkDelay.Load())
}

func (p *proxy) setTarget(address string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.address = address
}

func (p *proxy) getTarget() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.address
}

func (p *proxy) cut() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isCut {
		p.isCut, p.healed = true, make(chan struct{})
	}
}

func (p *proxy) heal() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isCut {
		p.isCut = false
		close(p.healed)
	}
}

// waitUntilHealed returns false if ctx ends first.
func (p *proxy) waitUntilHealed(ctx context.Context) bool {
	p.mutex.Lock()
	healed := p.healed
	p.mutex.Unlock()
	select {
	case <-healed:
		return true
	case <-ctx.Done():
		return false
	}
}

func (p *proxy) serve(ctx context.Context, tasks *sync.WaitGroup) {
	context.AfterFunc(ctx, func() { p.listener.Close() })
	for {
		dialer, err := p.listener.Accept()
		if err != nil {
			// A lack of descriptors must not cut the link permanently.
			if wait.Sleep(ctx, acceptRetryInterval) != nil || errors.Is(err, net.ErrClosed) {
				return
			}
			continue
		}
		tasks.Go(func() { p.forwardConnection(ctx, dialer, tasks) })
	}
}

// forwardConnection closes both connections once either ends.
func (p *proxy) forwardConnection(ctx context.Context, dialer net.Conn, tasks *sync.WaitGroup) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { dialer.Close() })
	if !p.waitUntilHealed(ctx) {
		return
	}
	// The handshake of TCP takes one round trip.
	p.delays.timer.sleepUntil(time.Now().Add(p.getDelay(p.fromNodeID) + p.getDelay(p.toNodeID)))
	target, err := new(net.Dialer).DialContext(ctx, "tcp", p.getTarget())
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { target.Close() })
	tasks.Go(func() {
		defer cancel()
		p.forwardBytes(ctx, dialer, target, p.toNodeID)
	})
	p.forwardBytes(ctx, target, dialer, p.fromNodeID)
}

// forwardBytes writes directly until the sender has a delay. From then on it uses a
// delay line, which keeps the order of the bytes if the delay shrinks.
func (p *proxy) forwardBytes(ctx context.Context, destination, source net.Conn, senderID uint64) {
	buffer := make([]byte, bufferBytes)
	var line *delayLine
	var writer sync.WaitGroup
	defer writer.Wait()
	for isLast := false; !isLast; {
		count, readErr := source.Read(buffer)
		if isLast = readErr != nil; !p.waitUntilHealed(ctx) {
			count, isLast = 0, true
		}
		delay := p.getDelay(senderID)
		if line == nil && delay > 0 {
			line = newDelayLine(p.delays.timer, destination)
			writer.Go(line.writeChunks)
		}
		if line != nil {
			line.appendChunk(buffer[:count], delay, isLast)
		} else if _, err := destination.Write(buffer[:count]); err != nil {
			return
		}
	}
}
