package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"
)

// refreshTimeout is how long a dial waits for a lookup before it uses the name's previous addresses.
const refreshTimeout = 100 * time.Millisecond

var systemResolver = &resolver{lookUpHost: net.DefaultResolver.LookupHost}

// resolver keeps lookups out of the timeouts of dials. A lookup outlives its callers, so one
// that repeats a dial succeeds however slow the name server is. It is safe for concurrent use.
type resolver struct {
	lookUpHost func(ctx context.Context, host string) ([]string, error)

	mutex sync.Mutex
	// lookups holds the latest lookup of each host.
	lookups map[string]*lookup
}

type lookup struct {
	previous []string
	// The remaining fields are written before done is closed.
	done      chan struct{}
	addresses []string
	err       error
}

// resolveHost returns at least one IP address, or an error.
func (r *resolver) resolveHost(ctx context.Context, host string) ([]string, error) {
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return []string{host}, nil
	}
	current := r.startLookup(host)
	var timeout <-chan time.Time
	if current.previous != nil {
		timeout = time.After(refreshTimeout)
	}
	select {
	case <-current.done:
		return current.addresses, current.err
	case <-timeout:
		return current.previous, nil
	case <-ctx.Done():
		return nil, &net.DNSError{Name: host, Err: ctx.Err().Error(), UnwrapErr: ctx.Err(), IsTimeout: true}
	}
}

// startLookup returns the running lookup of host, or a new one.
func (r *resolver) startLookup(host string) *lookup {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	next := &lookup{done: make(chan struct{})}
	if latest := r.lookups[host]; latest != nil {
		select {
		case <-latest.done:
			next.previous = latest.addresses
		default:
			return latest
		}
	} else if r.lookups == nil {
		r.lookups = map[string]*lookup{}
	}
	r.lookups[host] = next
	go func() {
		defer close(next.done)
		next.addresses, next.err = r.lookUpHost(context.Background(), host)
		// A name keeps its addresses through an outage of the name server.
		if failure, ok := errors.AsType[*net.DNSError](next.err); ok && !failure.IsNotFound && next.previous != nil {
			next.addresses, next.err = next.previous, nil
		}
	}()
	return next
}
