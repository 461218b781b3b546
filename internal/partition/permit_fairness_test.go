package partition

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
)

func TestConnectionsTakeTurnsForPermits(t *testing.T) {
	const connectionCount = 50
	owner := &worker{senderIndex: map[env.Sender]struct{}{}}
	w := &owner.permits
	w.loop, w.metrics, w.minSize = eventloop.New(func() time.Duration { return 0 }, func() {}), &metrics.Counters{}, testPermitCount
	request := &api.Request{Id: 1, Body: &api.Request_AcquirePermits{AcquirePermits: &api.AcquirePermits{Count: math.MaxUint32}}}
	for range connectionCount {
		flooding := &grantCounter{}
		for range maxPendingAcquireCount {
			w.handleAcquire(&call{worker: owner, client: flooding, request: request})
		}
	}
	last := &grantCounter{}
	w.handleAcquire(&call{worker: owner, client: last, request: request})
	w.serveRequests(&w.requests, (2*connectionCount+1)*minGrantCount, api.MaxPermitRequestDelay)
	require.NotZero(t, last.grantedCount)
}
