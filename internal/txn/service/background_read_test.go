package service_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/txn/service"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

type connection struct{ env.Sender }

// readRecorder lists the connections of the executed reads in order.
type readRecorder struct {
	*servicetest.Replica
	executed []*connection
}

func (r *readRecorder) addReads(c *connection, count int, timeoutMs uint32) (last *servicetest.Call) {
	for range count {
		last = &servicetest.Call{Request: &api.Request{TimeoutMs: timeoutMs}, ArrivalTime: r.Now, Connection: c}
		r.Environment.AddReadForCall(last, func() (func() int, func()) {
			r.executed = append(r.executed, c)
			return func() int { return 0 }, func() {}
		})
	}
	return last
}

func TestFloodsDelayOtherReadByOneTurnEach(t *testing.T) {
	const floodCount = 5
	r, other := &readRecorder{Replica: servicetest.NewReplica(t)}, &connection{}
	for range floodCount {
		require.True(t, r.addReads(&connection{}, 2*service.MaxWaitingReadCount, 0).IsAnswered, "the last read of a flood was not shed")
	}
	require.False(t, r.addReads(other, 1, 0).IsAnswered)
	r.RunPending()
	require.Equal(t, service.MaxBackgroundReadCount+floodCount, slices.Index(r.executed, other))
	require.Less(t, len(r.executed), 3*service.MaxWaitingReadCount)
}

func TestFullMemoryShedsOnlyReadsOfConnectionWithWaitingOnes(t *testing.T) {
	r, flood := &readRecorder{Replica: servicetest.NewReplica(t)}, &connection{}
	r.Environment.AddMemoryBytes(r.Environment.Settings.BufferBytes + 1)
	require.True(t, r.Environment.IsMemoryFull())
	require.False(t, r.addReads(flood, 2*service.MaxBackgroundReadCount, 0).IsAnswered)
	require.True(t, r.addReads(flood, 1, 0).IsAnswered)
	require.False(t, r.addReads(&connection{}, 1, 0).IsAnswered)
	r.RunPending()
	require.Len(t, r.executed, 2*service.MaxBackgroundReadCount+1)
}

func TestQueuedReadIsDroppedAfterItsTimeout(t *testing.T) {
	r := &readRecorder{Replica: servicetest.NewReplica(t)}
	last := r.addReads(&connection{}, 100, 1000)
	r.Now += time.Second
	r.RunPending()
	require.Len(t, r.executed, service.MaxBackgroundReadCount)
	require.Equal(t, api.ErrorCode_ERROR_CODE_OVERLOADED, last.Response.GetError().GetCode())
}
