package router

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// maxParallelVisits bounds the calls that VisitRange has in flight.
const maxParallelVisits = 128

// Lookup returns the span that contains key. It may be stale.
func (r *Router) Lookup(ctx context.Context, key []byte, deadline time.Duration) (*api.Descriptor, error) {
	if span := r.cache.findSpan(key); span != nil {
		return span, nil
	}
	span, err := r.fetchSpan(ctx, key, deadline)
	if err != nil && !r.isClosed.Load() {
		r.continueFetch(key)
	}
	return span, err
}

// continueFetch runs fetchSpan in the background, at most once per gap of the cache, so that
// callers whose deadlines are too short for a fetch succeed later.
func (r *Router) continueFetch(key []byte) {
	gapEnd, _ := r.cache.describeGap(key)
	if _, isRunning := r.fetchedGapEnds.LoadOrStore(string(gapEnd), nil); isRunning {
		return
	}
	ownKey := bytes.Clone(key)
	r.platform.Go(func() {
		defer r.fetchedGapEnds.Delete(string(gapEnd))
		// After an error, the next failed lookup starts another fetch.
		_, _ = r.fetchSpan(r.background, ownKey, r.platform.GetMonotonicTime()+routeCheckTimeout)
	})
}

// fetchSpan waits until the cache covers key. One of the waiting callers at a
// time fetches a page, which usually serves the others too.
func (r *Router) fetchSpan(ctx context.Context, key []byte, deadline time.Duration) (*api.Descriptor, error) {
	mailbox := r.network.NewMailbox()
	defer mailbox.Close()
	defer r.cache.gapWatchers.Remove(r.cache.gapWatchers.Add(mailbox))
	var (
		attemptCount int
		retryTime    time.Duration
		lastFailure  error
	)
	for addressOffset := r.platform.GetRandom(); ; {
		if span := r.cache.findSpan(key); span != nil {
			return span, nil
		}
		now := r.platform.GetMonotonicTime()
		err := r.CheckUsable(ctx)
		if err == nil && deadline != 0 && now >= deadline {
			err = ErrDeadline
		}
		if err != nil {
			return nil, describeFailure(fmt.Sprintf("find the partition of key %.64q", key), err, lastFailure)
		}
		if now >= retryTime && r.cache.fetchLease.acquire(now, silenceInterval) {
			end, nodeID := r.cache.describeGap(key)
			address := r.cache.getAddress(nodeID)
			if attemptCount > 0 || address == "" {
				address = r.cache.selectAddress(addressOffset + uint64(attemptCount))
			}
			mailbox.Send(address, 0, newRoutesRequest(&api.GetRoutes{Start: key, End: end}))
			attemptCount++
		}
		wakeTime := retryTime
		if now >= retryTime {
			wakeTime = now + silenceInterval
		}
		if delivery, ok := mailbox.Receive(ctx, limitToDeadline(wakeTime, deadline)-now); ok {
			lastFailure = getDeliveryError(delivery)
			r.observeResponse(delivery.Response)
			r.cache.endFetch()
			retryTime = r.platform.GetMonotonicTime() + r.GetBackoff(attemptCount)
		}
	}
}

// LookupRange returns the spans that cover [start, end), in key order. The range
// must not be empty.
func (r *Router) LookupRange(ctx context.Context, start, end []byte, deadline time.Duration) ([]*api.Descriptor, error) {
	var spans []*api.Descriptor
	for {
		span, err := r.Lookup(ctx, start, deadline)
		if err != nil {
			return nil, err
		}
		spans = append(spans, span)
		if start = span.End; len(start) == 0 || !api.IsBeforeEnd(start, end) {
			return spans, nil
		}
	}
}

// VisitRange sends request to every partition that overlaps [start, end), and
// passes the completed calls to visit in no particular order. If a partition
// turns out to have split or to be discarded, the request is repeated on the partitions
// that now cover its span. A callTimeout of 0 is unlimited.
func (r *Router) VisitRange(ctx context.Context, start, end []byte, request *api.Request, callTimeout time.Duration, visit func(*Call) error) error {
	spans, err := r.LookupRange(ctx, start, end, 0)
	if err != nil {
		return err
	}
	return r.VisitSpans(ctx, spans, start, end, request, callTimeout, visit)
}

// VisitSpans is VisitRange for some of the spans that overlap [start, end).
func (r *Router) VisitSpans(ctx context.Context, spans []*api.Descriptor, start, end []byte, request *api.Request, callTimeout time.Duration, visit func(*Call) error) error {
	batch := r.NewBatch()
	defer batch.Close()
	batch.SetCallerDeadline(ctx)
	// One partition can cover several discarded spans.
	addedParts := map[*api.Descriptor]bool{}
	for len(spans) > 0 || !batch.IsEmpty() {
		for ; len(spans) > 0 && len(batch.calls) < maxParallelVisits; spans = spans[1:] {
			call := &Call{Owner: spans[0], Request: &api.Request{
				PartitionId: spans[0].Id, RangeGeneration: spans[0].RangeGeneration, Body: request.Body, PinRange: request.PinRange, PinOwnerId: request.PinOwnerId,
			}}
			if callTimeout != 0 {
				call.Deadline = r.platform.GetMonotonicTime() + callTimeout
			}
			batch.Start(call)
		}
		call, err := batch.Wait(ctx)
		if err != nil {
			return err
		}
		var parts []*api.Descriptor
		if span := call.Owner.(*api.Descriptor); r.HasSplit(span) || r.IsDiscarded(span) {
			partsStart, partsEnd := span.ClampRange(start, end)
			parts, err = r.LookupRange(ctx, partsStart, partsEnd, 0)
		} else {
			err = visit(call)
		}
		if err != nil {
			return err
		}
		for _, part := range parts {
			if !addedParts[part] {
				addedParts[part], spans = true, append(spans, part)
			}
		}
	}
	return nil
}
