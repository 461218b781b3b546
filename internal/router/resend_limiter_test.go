package router

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

// runUnansweredCalls returns how many copies callCount concurrent calls send, and how many of the
// calls succeed within timeout. If isLost, the leader answers every copy but the first.
func runUnansweredCalls(t *testing.T, callCount int, timeout time.Duration, isLost bool) (copyCount, successCount int) {
	r, script := connectScript(t, newWholeRoute())
	script.SetFallback(func(text string, _ *api.Request) *api.Response {
		if strings.HasSuffix(text, "locate") {
			return newRedirect(1, 1)
		}
		if copyCount++; isLost && copyCount > callCount {
			successCount++
			return success
		}
		return nil
	})
	var group sync.WaitGroup
	for range callCount {
		group.Go(func() { _, _ = r.Call(t.Context(), newReadRequest(), script.GetMonotonicTime()+timeout) })
	}
	group.Wait()
	return copyCount, successCount
}

func TestResendsOfQueuedRequestsAreIndependentOfTheirCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount, seconds = 1000, 5
		copyCount, _ := runUnansweredCalls(t, callCount, seconds*time.Second, false)
		require.LessOrEqual(t, copyCount-callCount, seconds*maxResendCount)
	})
}

func TestLostRequestsAreAllResent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 1000
		_, successCount := runUnansweredCalls(t, callCount, 2*minResendInterval+silenceInterval, true)
		require.Equal(t, callCount, successCount)
	})
}
