package permits

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

func TestCompleteGrantEndsExcess(t *testing.T) {
	runWithSaturatedLeader(t, func(t *testing.T, l *saturatedLeader) {
		const timeout = time.Second
		l.offerLoad(4, 1500*time.Millisecond, timeout)
		excess := &getTestLoop(l.table, 1).excess
		require.True(t, excess.isLastingFor(timeout/2, l.script.GetMonotonicTime()))
		l.script.SetFallback(func(_ string, request *api.Request) *api.Response {
			return newGrant(request.GetAcquirePermits().GetCount())
		})
		l.offerLoad(1, 2*grantInterval, timeout)
		require.Zero(t, excess.getDuration(l.script.GetMonotonicTime()))
	})
}
