package linkproxy

import (
	"context"
	"net"
	"sync"
)

// bufferBytes is the most that one direction forwards in one write.
const bufferBytes = 64 << 10

// proxy forwards the connections of one ordered pair of nodes.
type proxy struct {
	listener net.Listener

	mutex sync.Mutex
	// address is empty until the destination exists.
	address string
	// healed is closed while the proxy forwards.
	healed chan struct{}
	isCut  bool
}

func newProxy(listener net.Listener, address string) *proxy {
	p := &proxy{listener: listener, address: address, healed: make(chan struct{})}
	close(p.healed)
	return p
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
			return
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
	target, err := new(net.Dialer).DialContext(ctx, "tcp", p.getTarget())
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { target.Close() })
	tasks.Go(func() {
		defer cancel()
		p.forwardBytes(ctx, dialer, target)
	})
	p.forwardBytes(ctx, target, dialer)
}

func (p *proxy) forwardBytes(ctx context.Context, destination, source net.Conn) {
	buffer := make([]byte, bufferBytes)
	for {
		count, readErr := source.Read(buffer)
		if !p.waitUntilHealed(ctx) {
			return
		}
		if _, err := destination.Write(buffer[:count]); err != nil || readErr != nil {
			return
		}
	}
}
