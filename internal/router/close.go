package router

import (
	"context"
	"maps"
	"slices"
	"time"
)

// Sleep blocks until duration has passed, ctx ends or the router is closed, and returns
// the result of CheckUsable.
func (r *Router) Sleep(ctx context.Context, duration time.Duration) error {
	mailbox := r.network.NewMailbox()
	defer mailbox.Close()
	defer r.closeWatchers.Remove(r.closeWatchers.Add(mailbox))
	if r.CheckUsable(ctx) == nil {
		mailbox.Receive(ctx, duration)
	}
	return r.CheckUsable(ctx)
}

// wakeWaiters interrupts the callers who have no request on a connection, and so do not
// notice that it is closed. The order is deterministic for the simulator.
func (r *Router) wakeWaiters() {
	r.closeWatchers.WakeAll()
	r.cache.gapWatchers.WakeAll()
	r.cache.mutex.RLock()
	defer r.cache.mutex.RUnlock()
	for _, id := range slices.Sorted(maps.Keys(r.cache.partitions)) {
		r.cache.partitions[id].watchers.WakeAll()
	}
}
