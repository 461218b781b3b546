package partition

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

// grantCounter is a connection that counts its granted permits.
type grantCounter struct{ grantedCount uint32 }

func (c *grantCounter) Send(message proto.Message) {
	c.grantedCount += message.(*api.Response).GrantedPermitCount
}

func (c *grantCounter) Flush() {}

func TestUnusedPermitRequestsOfOneConnectionDoNotStarveAnother(t *testing.T) {
	for _, requestID := range []uint64{0, 1} {
		var now time.Duration
		owner := &worker{senderIndex: map[env.Sender]struct{}{}}
		w := &owner.permits
		w.loop, w.metrics, w.minSize = eventloop.New(func() time.Duration { return now }, func() {}), &metrics.Counters{}, testPermitCount
		w.loop.SetEndTurn(w.grantPermits)
		acquirePermits := func(client env.Sender, id uint64, count uint32) {
			body := &api.Request_AcquirePermits{AcquirePermits: &api.AcquirePermits{Count: count}}
			w.handleAcquire(&call{worker: owner, client: client, request: &api.Request{Id: id, Body: body}})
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
