package router

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/base/platform/platformtest"
)

// runWithFullLoops runs body with partition 1 on node 1, partition 2 on node 2, and one loop
// without a free permit on each node.
func runWithFullLoops(t *testing.T, body func(*testing.T, *Router, *platformtest.Script)) {
	synctest.Test(t, func(t *testing.T) {
		second := platformtest.NewRoute(2, 1, "m", "")
		second.LeaderId = 2
		r, script := connectScript(t, platformtest.NewRoute(1, 1, "", "m"), second)
		for _, key := range []string{"a", "x"} {
			_, err := r.Lookup(script.GetContext(), []byte(key), 0)
			require.NoError(t, err)
		}
		for nodeID := range uint64(3) {
			// The first report tells the loop count.
			for range 2 {
				getTestLoop(r, nodeID+1).observeWindow(&api.Response{LoopCount: 1})
			}
		}
		body(t, r, script)
		r.Close()
		time.Sleep(time.Minute)
	})
}

func getTestLoop(r *Router, nodeID uint64) *remoteLoop {
	return r.loops.getLoop(r.cache.findPartition(1), 1, nodeID)
}

func newGrant(count uint32) *api.Response {
	return &api.Response{LoopCount: 1, GrantedPermitCount: count}
}

func moveLeader(r *Router, partitionID, leaderID uint64) {
	r.cache.observeResponse(&api.Response{Routes: &api.Routes{Leaders: []*api.LeaderHint{{PartitionId: partitionID, LeaderId: leaderID, Term: 2}}}})
}

func acquireAll(ctx context.Context, permits Permits, partitionIDs ...uint64) error {
	for permits.StartPass() {
		for _, partitionID := range partitionIDs {
			if _, err := permits.Acquire(ctx, partitionID); err != nil {
				return err
			}
		}
	}
	return nil
}

func TestPermitOfPreviousLeaderDoesNotAdmitCall(t *testing.T) {
	runWithFullLoops(t, func(t *testing.T, r *Router, script *platformtest.Script) {
		script.Expect(
			step{Request: "n1 p1 acquire_permits", Response: newGrant(1)},
			step{Request: "n2 p2 acquire_permits", Response: newGrant(1), Delay: 20 * time.Millisecond},
			step{Request: "n3 p1 acquire_permits", Response: newGrant(1)},
		)
		time.AfterFunc(10*time.Millisecond, func() { moveLeader(r, 1, 3) })
		require.NoError(t, acquireAll(script.GetContext(), r.NewPermits(0), 1, 2))
	})
}

func TestSwitchDoesNotExtendWaitForPermit(t *testing.T) {
	runWithFullLoops(t, func(t *testing.T, r *Router, script *platformtest.Script) {
		const timeout = 800 * time.Millisecond
		script.SetFallback(func(string, *api.Request) *api.Response { return nil })
		time.AfterFunc(timeout/4, func() {
			getTestLoop(r, 1).observeWindow(&api.Response{LoopCount: 1, FreePermitCount: 10})
			moveLeader(r, 1, 3)
		})
		startTime := script.GetMonotonicTime()
		require.ErrorIs(t, acquireAll(script.GetContext(), r.NewPermits(startTime+timeout), 1), errLatePermit)
		require.Equal(t, timeout/2, script.GetMonotonicTime()-startTime)
	})
}

func TestCompleteGrantServesOldestCallAfterOverload(t *testing.T) {
	runWithFullLoops(t, func(t *testing.T, r *Router, script *platformtest.Script) {
		const roundTripTime = 10 * time.Millisecond
		grant := step{Request: "n1 p1 acquire_permits", Response: newGrant(1), Delay: roundTripTime}
		script.Expect(grant, grant)
		startTime := script.GetMonotonicTime()
		getTestLoop(r, 1).recordExcess(startTime)
		time.AfterFunc(roundTripTime/2, func() { require.NoError(t, acquireAll(script.GetContext(), r.NewPermits(0), 1)) })
		require.NoError(t, acquireAll(script.GetContext(), r.NewPermits(0), 1))
		require.Equal(t, roundTripTime, script.GetMonotonicTime()-startTime)
		time.Sleep(2 * roundTripTime)
	})
}

func TestGrantAfterWaitDeadlineDoesNotAdmitCall(t *testing.T) {
	runWithFullLoops(t, func(t *testing.T, r *Router, script *platformtest.Script) {
		const timeout = 800 * time.Millisecond
		script.SetFallback(func(string, *api.Request) *api.Response { return nil })
		r.network = &lateWakeNetwork{r.network, timeout / 2}
		time.AfterFunc(time.Millisecond, func() { getTestLoop(r, 1).fresh.distributePermits(1, api.Permit_PERMIT_GRANTED) })
		require.ErrorIs(t, acquireAll(script.GetContext(), r.NewPermits(script.GetMonotonicTime()+timeout), 1), errLatePermit)
	})
}

// lateWakeNetwork resumes each Receive delay late, as a client that is short of processor time does.
type lateWakeNetwork struct {
	platform.Network
	delay time.Duration
}

type lateWakeMailbox struct {
	platform.Mailbox
	delay time.Duration
}

func (n *lateWakeNetwork) NewMailbox() platform.Mailbox {
	return &lateWakeMailbox{n.Network.NewMailbox(), n.delay}
}

func (m *lateWakeMailbox) Receive(ctx context.Context, timeout time.Duration) (platform.Delivery, bool) {
	defer time.Sleep(m.delay)
	return m.Mailbox.Receive(ctx, timeout)
}

func TestNewClientAssumesNoFurtherPermitsOfFullLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, script := connectScript(t, newWholeRoute())
		_, err := r.Lookup(script.GetContext(), []byte("a"), 0)
		require.NoError(t, err)
		script.SetFallback(func(_ string, request *api.Request) *api.Response {
			if request.GetAcquirePermits().Count == 0 {
				return newGrant(0)
			}
			return nil
		})
		deadline := script.GetMonotonicTime() + time.Second
		for range getTestLoop(r, 1).freeCount.Load() {
			require.NoError(t, acquireAll(script.GetContext(), r.NewPermits(deadline), 1))
		}
		require.ErrorIs(t, acquireAll(script.GetContext(), r.NewPermits(deadline), 1), errLatePermit)
		r.Close()
		time.Sleep(time.Minute)
	})
}

func TestNewClientStartsBurstWithoutWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, script := connectScript(t, newWholeRoute())
		_, err := r.Lookup(script.GetContext(), []byte("a"), 0)
		require.NoError(t, err)
		for _, state := range []string{"before the node's first response", "of a loop that has not reported its window"} {
			for index := range assumedPermitCount {
				require.Equal(t, api.Permit_PERMIT_ASSUMED, getTestLoop(r, 1).takeFreePermit(), "permit %d %s", index, state)
			}
			// A grant reports no free permit, even on an idle loop.
			getTestLoop(r, 1).observeWindow(newGrant(1))
		}
	})
}
