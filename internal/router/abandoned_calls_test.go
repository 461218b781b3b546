package router

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

// requireShortCallSuccess repeats a read with a timeout of 30 ms until it succeeds, for at most limit.
func requireShortCallSuccess(t *testing.T, r *Router, limit time.Duration) {
	for startTime := time.Now(); ; {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Millisecond)
		_, err := r.Call(ctx, newReadRequest(), 0)
		if cancel(); err == nil {
			return
		}
		require.Less(t, time.Since(startTime), limit, "the last error is: %v", err)
	}
}

func TestShortCallsLeavePausedLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, script := connectScript(t, newWholeRoute())
		script.SetFallback(func(text string, _ *api.Request) *api.Response {
			return map[string]*api.Response{"n2": newRedirect(3, 2), "n3": success}[text[:2]]
		})
		script.SetRoutes(newSuccessorRoute())
		requireShortCallSuccess(t, r, 3*silenceInterval)
	})
}

func TestShortCallsFindReplacedReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, script := connectScript(t, newWholeRoute())
		moved := newWholeRoute()
		moved.LeaderId, moved.Partition.Generation, moved.Partition.Voters = 0, 9, []uint64{4, 5, 6}
		script.SetRoutes(moved)
		script.SetFallback(func(text string, _ *api.Request) *api.Response {
			if strings.HasPrefix(text, "n4") {
				return success
			}
			return nil
		})
		requireShortCallSuccess(t, r, time.Second)
	})
}
