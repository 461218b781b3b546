package admission

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
)

// testCall sends its response to client.
type testCall struct {
	client  env.Sender
	request *api.Request
}

func (c testCall) GetRequest() *api.Request       { return c.request }
func (c testCall) Respond(response *api.Response) { c.client.Send(response) }

// grantCounter is a connection that counts its granted permits.
type grantCounter struct{ grantedCount uint32 }

func (c *grantCounter) Send(message proto.Message) {
	c.grantedCount += message.(*api.Response).GrantedPermitCount
}

func (c *grantCounter) Flush() {}

func TestUnusedPermitRequestsOfOneConnectionDoNotStarveAnother(t *testing.T) {
	for _, requestID := range []uint64{0, 1} {
		var now time.Duration
		w := NewWindow(eventloop.New(func() time.Duration { return now }, func() {}), &metrics.Counters{}, testPermitCount, 1)
		w.loop.SetEndTurn(w.GrantPermits)
		acquirePermits := func(client env.Sender, id uint64, count uint32) {
			body := &api.Request_AcquirePermits{AcquirePermits: &api.AcquirePermits{Count: count}}
			w.HandleAcquire(testCall{client, &api.Request{Id: id, Body: body}}, client)
		}
		flooding, other := &grantCounter{}, &grantCounter{}
		for ; now < time.Second+200*time.Millisecond; now += time.Millisecond {
			for range 10 {
				acquirePermits(flooding, requestID, math.MaxUint32)
			}
			if now == time.Second {
				acquirePermits(other, 1, 1)
			}
			w.loop.RunTurn()
		}
		require.NotZero(t, other.grantedCount, "permits within 200 ms, beside requests with ID %d", requestID)
	}
}

func TestConnectionsTakeTurnsForPermits(t *testing.T) {
	const connectionCount = 50
	w := NewWindow(eventloop.New(func() time.Duration { return 0 }, func() {}), &metrics.Counters{}, testPermitCount, 1)
	request := &api.Request{Id: 1, Body: &api.Request_AcquirePermits{AcquirePermits: &api.AcquirePermits{Count: math.MaxUint32}}}
	for range connectionCount {
		flooding := &grantCounter{}
		for range maxPendingAcquireCount {
			w.HandleAcquire(testCall{flooding, request}, flooding)
		}
	}
	last := &grantCounter{}
	w.HandleAcquire(testCall{last, request}, last)
	w.serveRequests(&w.requests, (2*connectionCount+1)*minGrantCount, api.MaxPermitRequestDelay)
	require.NotZero(t, last.grantedCount)
}
