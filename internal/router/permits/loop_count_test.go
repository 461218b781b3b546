package permits

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform/platformtest"
)

func TestWaiterMovesToItsLoopOnceNodeReportsLoopCount(t *testing.T) {
	runWithTable(t, func(t *testing.T, table *Table, script *platformtest.Script) {
		script.SetFallback(func(string, *api.Request) *api.Response { return nil })
		placeholder := getTestLoop(table, 1)
		require.EqualValues(t, 64, placeholder.freeCount.Swap(0))
		const reportDelay = time.Millisecond
		time.AfterFunc(reportDelay, func() { placeholder.observeWindow(&api.Response{LoopCount: 4, FreePermitCount: 64}) })
		permits := table.NewSet(script.GetMonotonicTime() + time.Second)
		_, err := permits.Acquire(script.GetContext(), 1)
		require.NoError(t, err)
		require.Equal(t, reportDelay, permits.GetWaitDuration())
	})
}
