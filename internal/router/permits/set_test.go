package permits

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/base/platform/platformtest"
)

func newGrant(count uint32) *api.Response {
	return &api.Response{LoopCount: 1, GrantedPermitCount: count}
}

func acquireAll(ctx context.Context, permits Set, partitionIDs ...uint64) error {
	for permits.StartPass() {
		for _, partitionID := range partitionIDs {
			if _, err := permits.Acquire(ctx, partitionID); err != nil {
				return err
			}
		}
	}
	return nil
}

func TestSwitchDoesNotExtendWaitForPermit(t *testing.T) {
	runWithFullLoops(t, func(t *testing.T, table *Table, script *platformtest.Script) {
		const timeout = 800 * time.Millisecond
		script.SetFallback(func(string, *api.Request) *api.Response { return nil })
		time.AfterFunc(timeout/4, func() {
			getTestLoop(table, 1).observeWindow(&api.Response{LoopCount: 1, FreePermitCount: 10})
			moveLeader(table, 3)
		})
		startTime := script.GetMonotonicTime()
		require.ErrorIs(t, acquireAll(script.GetContext(), table.NewSet(startTime+timeout), 1), errLatePermit)
		require.Equal(t, timeout/2, script.GetMonotonicTime()-startTime)
	})
}

func TestCompleteGrantServesOldestCallAfterOverload(t *testing.T) {
	runWithFullLoops(t, func(t *testing.T, table *Table, script *platformtest.Script) {
		const roundTripTime = 10 * time.Millisecond
		grant := step{Request: "n1 p1 acquire_permits", Response: newGrant(1), Delay: roundTripTime}
		script.Expect(grant, grant)
		startTime := script.GetMonotonicTime()
		getTestLoop(table, 1).recordExcess(startTime)
		time.AfterFunc(roundTripTime/2, func() { require.NoError(t, acquireAll(script.GetContext(), table.NewSet(0), 1)) })
		require.NoError(t, acquireAll(script.GetContext(), table.NewSet(0), 1))
		require.Equal(t, roundTripTime, script.GetMonotonicTime()-startTime)
		time.Sleep(2 * roundTripTime)
	})
}

func TestGrantAfterWaitDeadlineDoesNotAdmitCall(t *testing.T) {
	runWithFullLoops(t, func(t *testing.T, table *Table, script *platformtest.Script) {
		const timeout = 800 * time.Millisecond
		script.SetFallback(func(string, *api.Request) *api.Response { return nil })
		table.network = &lateWakeNetwork{table.network, timeout / 2}
		time.AfterFunc(time.Millisecond, func() { getTestLoop(table, 1).fresh.distributePermits(1, api.Permit_PERMIT_GRANTED) })
		require.ErrorIs(t, acquireAll(script.GetContext(), table.NewSet(script.GetMonotonicTime()+timeout), 1), errLatePermit)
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
	runWithTable(t, func(t *testing.T, table *Table, script *platformtest.Script) {
		script.SetFallback(func(_ string, request *api.Request) *api.Response {
			if request.GetAcquirePermits().Count == 0 {
				return newGrant(0)
			}
			return nil
		})
		deadline := script.GetMonotonicTime() + time.Second
		for range getTestLoop(table, 1).freeCount.Load() {
			require.NoError(t, acquireAll(script.GetContext(), table.NewSet(deadline), 1))
		}
		require.ErrorIs(t, acquireAll(script.GetContext(), table.NewSet(deadline), 1), errLatePermit)
	})
}

func TestNewClientStartsBurstWithoutWait(t *testing.T) {
	runWithTable(t, func(t *testing.T, table *Table, script *platformtest.Script) {
		for _, state := range []string{"before the node's first response", "of a loop that has not reported its window"} {
			for index := range assumedPermitCount {
				require.Equal(t, api.Permit_PERMIT_ASSUMED, getTestLoop(table, 1).takeFreePermit(), "permit %d %s", index, state)
			}
			// A grant reports no free permit, even on an idle loop.
			getTestLoop(table, 1).observeWindow(newGrant(1))
		}
	})
}

func TestSilentFullLoopWatchesPartitionOfEachWaiter(t *testing.T) {
	runWithFullLoops(t, func(t *testing.T, table *Table, script *platformtest.Script) {
		script.SetFallback(func(string, *api.Request) *api.Response { return nil })
		for partitionID := range uint64(3) {
			go func() {
				_ = acquireAll(script.GetContext(), table.NewSet(script.GetMonotonicTime()+2*time.Second), partitionID+1)
			}()
			time.Sleep(maxSilence + time.Millisecond)
			_, isWatched := table.routes.(*testRoutes).watchedIDs.Load(partitionID + 1)
			require.True(t, isWatched, "partition %d", partitionID+1)
		}
	})
}
