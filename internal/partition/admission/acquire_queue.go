package admission

import (
	"slices"
	"sort"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
)

// maxPendingAcquireCount bounds one connection's requests in each queue of a loop. It is twice
// what the Go client has pending.
const maxPendingAcquireCount = 16

// maxExpiryInterval is the time between the answers without a permit of a loop that serves few.
const maxExpiryInterval = time.Millisecond

// Call is an unanswered api.AcquirePermits.
type Call interface {
	GetRequest() *api.Request
	Respond(*api.Response)
}

// acquireSource is one connection's part of one queue. That of batch work also has isStale.
type acquireSource struct {
	connection       env.Sender
	isStale, isBatch bool
}

// sourceState describes the queued requests of one acquireSource. callCount is the count of the latest.
type sourceState struct{ pendingCount, lastRound, callCount int }

// acquireRequest is a Call that waits for permits.
type acquireRequest struct {
	Call
	source acquireSource
	// callCount is the number of the client's calls that need a permit.
	callCount   int
	arrivalTime time.Duration
	// round orders a queue. A connection has at most one request in each round, so connections
	// take turns however many requests they send.
	round int
}

// HandleAcquire only describes the window if the count is 0, and ignores a request that gets no response.
func (w *Window) HandleAcquire(call Call, client env.Sender) {
	acquire := call.GetRequest().GetAcquirePermits()
	if call.GetRequest().Id == 0 || acquire.GetCount() == 0 {
		call.Respond(&api.Response{})
		return
	}
	isBatch := call.GetRequest().IsBatch
	c := acquireRequest{Call: call, source: acquireSource{env.GetConnection(client), acquire.GetStale() || isBatch, isBatch}, callCount: int(acquire.Count), arrivalTime: w.loop.Now()}
	w.metrics.Add(metrics.RequestsShed, int64(acquire.GetRefusedCount()))
	if !w.throttleAcquire(c) {
		w.queueAcquire(c)
	}
}

// queueAcquire grants nothing to a request that exceeds maxPendingAcquireCount.
func (w *Window) queueAcquire(c acquireRequest) {
	if w.sources[c.source].pendingCount >= maxPendingAcquireCount {
		c.Respond(&api.Response{})
		return
	}
	if c.source.isBatch {
		w.insertRequest(&w.batchRequests, c)
		return
	}
	if c.source.isStale {
		w.insertRequest(&w.staleRequests, c)
		return
	}
	if len(w.requests) == 0 {
		w.grantTime = w.loop.Now()
	}
	w.insertRequest(&w.requests, c)
	w.waitingCount += c.callCount
}

// insertRequest adds c to the first round after the current one that lacks its connection.
func (w *Window) insertRequest(requests *[]acquireRequest, c acquireRequest) {
	source, queue := c.source, *requests
	state := w.sources[source]
	if len(queue) > 0 {
		state.lastRound = max(state.lastRound, queue[0].round)
	}
	c.round = state.lastRound + 1
	w.sources[source] = sourceState{state.pendingCount + 1, c.round, c.callCount}
	w.backlog.addCalls(source, c.callCount-state.callCount)
	*requests = slices.Insert(queue, sort.Search(len(queue), func(index int) bool { return queue[index].round > c.round }), c)
}

// serveRequests divides freeCount permits among the oldest of requests. One that has waited for
// timeout is answered without any.
func (w *Window) serveRequests(requests *[]acquireRequest, freeCount int, timeout time.Duration) {
	share, answeredCount := max(freeCount/max(len(*requests), 1), minGrantCount), 0
	for _, c := range *requests {
		if freeCount <= 0 && (w.loop.Now()-c.arrivalTime < timeout || !w.takeExpiry()) {
			break
		}
		if !c.source.isStale {
			w.waitingCount -= c.callCount
		}
		switch {
		case w.throttleAcquire(c):
		case freeCount <= 0:
			c.Respond(&api.Response{})
		default:
			count := min(share, c.callCount)
			if c.source.isBatch {
				count = min(count, freeCount)
			} else if c.source.isStale {
				w.backlog.staleRate += float64(count) * w.getRateIncrement()
			}
			freeCount -= count
			w.grantCount += float64(count)
			w.usage.recordGrant(c.source.connection, w.hasLongQueue() && !w.clients.hasConnection(c.source.connection), w.loop.Now())
			c.Respond(&api.Response{GrantedPermitCount: uint32(count)})
		}
		answeredCount++
		source := c.source
		if state := w.sources[source]; state.pendingCount > 1 {
			w.sources[source] = sourceState{state.pendingCount - 1, state.lastRound, state.callCount}
		} else {
			w.backlog.addCalls(source, -state.callCount)
			delete(w.sources, source)
		}
	}
	*requests = slices.Delete(*requests, 0, answeredCount)
}

// takeExpiry spaces the answers without a permit, to one per used permit while many are due. Thousands at
// once would stall the loop, and their clients would all ask again together.
func (w *Window) takeExpiry() (isAllowed bool) {
	now, interval := w.loop.Now(), min(w.getShareInterval(1), maxExpiryInterval)
	if w.expiryTime = max(w.expiryTime, now-time.Duration(w.minSize)*interval); w.expiryTime+interval > now {
		return false
	}
	w.expiryTime += interval
	return true
}
