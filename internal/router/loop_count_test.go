package router

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

func TestWaiterMovesToItsLoopOnceNodeReportsLoopCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, script := connectScript(t, newWholeRoute())
		_, err := r.Lookup(script.GetContext(), []byte("a"), 0)
		require.NoError(t, err)
		script.SetFallback(func(string, *api.Request) *api.Response { return nil })
		placeholder := getTestLoop(r, 1)
		require.EqualValues(t, 64, placeholder.freeCount.Swap(0))
		const reportDelay = time.Millisecond
		time.AfterFunc(reportDelay, func() { placeholder.observeWindow(&api.Response{LoopCount: 4, FreePermitCount: 64}) })
		permits := r.NewPermits(script.GetMonotonicTime() + time.Second)
		_, err = permits.Acquire(script.GetContext(), 1)
		require.NoError(t, err)
		require.Equal(t, reportDelay, permits.GetWaitDuration())
		r.Close()
		time.Sleep(time.Minute)
	})
}
