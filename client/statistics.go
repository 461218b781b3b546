package client

import (
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
)

// Statistics counts a Client's events since Connect.
type Statistics struct {
	// Attempts counts the transactions begun, including each rerun by Run.
	Attempts uint64
	Commits  uint64
	// Aborts counts AbortedErrors by cause: conflict, timeout, rolled_back, settled,
	// context_lost, no_capacity or canceled. It includes those that Run retried.
	Aborts          map[string]uint64
	UnknownOutcomes uint64
	// Rebuilds counts the attempts to rebuild a lost context on one partition.
	Rebuilds uint64
	// Redirects counts the requests that reached a replica other than the leader.
	Redirects uint64
	// Overloads counts the requests that a node or the client refused because of an overload.
	Overloads uint64
}

// GetStatistics returns the current counts.
func (c *Client) GetStatistics() Statistics {
	c.counters.mutex.Lock()
	defer c.counters.mutex.Unlock()
	return Statistics{
		Attempts:        c.counters.attempts.Load(),
		Commits:         c.counters.commits.Load(),
		Aborts:          maps.Clone(c.counters.aborts),
		UnknownOutcomes: c.counters.unknownOutcomes.Load(),
		Rebuilds:        c.counters.rebuilds.Load(),
		Redirects:       c.router.GetRedirectCount(),
		Overloads:       c.router.GetOverloadCount() + c.window.GetRefusalCount(),
	}
}

type counters struct {
	attempts, commits, unknownOutcomes, rebuilds atomic.Uint64

	mutex  sync.Mutex
	aborts map[string]uint64
}

var abortCauseNames = []struct {
	cause error
	name  string
}{
	{ErrConflict, "conflict"},
	{ErrTimeout, "timeout"},
	{ErrRolledBack, "rolled_back"},
	{ErrSettled, "settled"},
	{ErrContextLost, "context_lost"},
	{ErrNoCapacity, "no_capacity"},
	{context.Canceled, "canceled"},
	{context.DeadlineExceeded, "canceled"},
}

// countAbort counts err if it has one of the causes of an AbortedError.
func (c *counters) countAbort(err error) {
	for _, entry := range abortCauseNames {
		if errors.Is(err, entry.cause) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.aborts[entry.name]++
			return
		}
	}
}
