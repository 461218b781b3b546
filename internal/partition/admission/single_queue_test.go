package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
)

var singleRequest = &api.Request{Permit: api.Permit_PERMIT_ASSUMED, IsSingle: true}

// newBusyWindow returns a window that has served 8,000 single requests per second of clientCount clients, up to a failover.
func newBusyWindow(clientCount int) *Window {
	type connection struct {
		env.Sender
		index int
	}
	var now time.Duration
	w := NewWindow(eventloop.New(func() time.Duration { return now }, func() {}), &metrics.Counters{}, testPermitCount, 1)
	w.loop.SetEndTurn(w.GrantPermits)
	for index := range 8000 {
		w.RecordEnqueue(singleRequest)
		w.RecordDequeue(singleRequest)
		w.AdmitRequest(singleRequest, connection{index: index % clientCount})
		now += time.Second / 8000
		w.loop.RunTurn()
	}
	w.RecordTakeover(true)
	return w
}

func describeWithQueue(w *Window, request *api.Request, count int) *api.Response {
	for range count {
		w.RecordEnqueue(request)
	}
	w.loop.RunTurn()
	response := &api.Response{}
	w.DescribeWindow(request, response)
	return response
}

func TestOnlySingleRequestsOfManyClientsWaitOutsideWindow(t *testing.T) {
	const queueLength = 1150
	w := newBusyWindow(3000)
	response := describeWithQueue(w, singleRequest, queueLength)
	require.EqualValues(t, 1, response.FreePermitCount)
	require.True(t, response.HasRequestQueue)
	require.Positive(t, w.getFreeCount())
	require.False(t, w.IsOverloaded(singleRequest))

	require.Zero(t, describeWithQueue(newBusyWindow(3), singleRequest, queueLength).FreePermitCount, "permits of 3 clients")
	w = newBusyWindow(3000)
	describeWithQueue(w, &api.Request{Permit: api.Permit_PERMIT_ASSUMED}, queueLength)
	require.Negative(t, w.getFreeCount(), "room behind requests that may hold locks")
}

func TestFullSingleQueueStillRenewsPermits(t *testing.T) {
	w := newBusyWindow(3000)
	require.EqualValues(t, 1, describeWithQueue(w, singleRequest, w.singles.getCapacity()+2*w.getSize()+1).FreePermitCount)
}
