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
