package txn

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

func TestStatusFloodIsPacedAndRetriesAreSpread(t *testing.T) {
	f := newFixture(t)
	for range fenceBurst / fenceInterval {
		f.requireAbort(f.begin().settle(), api.AbortCause_ABORT_CAUSE_SETTLED)
	}
	expected := minRetryDelay
	for range 2 * maxFenceRetryDelay / fenceInterval {
		refused := f.begin().settle()
		f.requireError(refused, api.ErrorCode_ERROR_CODE_OVERLOADED)
		if actual := time.Duration(refused.response.Error.RetryAfterMs) * time.Millisecond; actual != expected {
			t.Fatalf("the retry delay is %v, expected %v", actual, expected)
		}
		expected = min(expected+fenceInterval, maxFenceRetryDelay)
	}

	txn := f.begin()
	f.requireState(txn.commit(newPut("a", "1")), committed)
	f.requireState(txn.settle(), committed)
	f.advanceTime(fenceInterval)
	f.requireAbort(f.begin().settle(), api.AbortCause_ABORT_CAUSE_SETTLED)
}

func TestLongLockQueueIsShedOnlyAfterOverload(t *testing.T) {
	const waiterCount = 500
	f := newFixture(t)
	f.begin().putRow("busy", "1")
	for range waiterCount {
		f.requireWaiting(f.begin().putRow("busy", "2"))
	}
	if actual := f.resources.GetWaiterCount(); actual != waiterCount {
		t.Errorf("GetWaiterCount() = %d, expected %d", actual, waiterCount)
	}

	f.load = LoadElevated
	f.requireError(f.begin().readKey("busy"), api.ErrorCode_ERROR_CODE_OVERLOADED)
	f.requireError(f.begin().commit(newAdd("busy", 1)), api.ErrorCode_ERROR_CODE_OVERLOADED)
	f.requireState(f.begin().commit(newPut("idle", "1")), committed)
	started := f.begin()
	started.header.Started = true
	f.requireWaiting(started.readKey("busy"))
	f.startTerm()
}
