package router

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

// callSilentLeader reports whether the partition counts as unavailable after a call that
// follows steps, and then gets answers only from the followers.
func callSilentLeader(t *testing.T, steps ...step) (isUnavailable bool) {
	synctest.Test(t, func(t *testing.T) {
		r, script := connectScript(t, newWholeRoute())
		script.Expect(steps...)
		const silenceEndTime = outageDelay + time.Second
		script.SetFallback(func(text string, _ *api.Request) *api.Response {
			switch {
			case !strings.HasPrefix(text, "n1 "):
				return newRedirect(1, 1)
			case script.GetMonotonicTime() <= silenceEndTime:
				return nil
			}
			return success
		})
		_, err := r.Call(script.GetContext(), newReadRequest(), silenceEndTime)
		require.ErrorIs(t, err, ErrDeadline)
		isUnavailable = r.IsUnavailable(1)

		require.NoError(t, r.WaitUntilAvailable(script.GetContext(), 1, silenceEndTime+outageDelay))
		require.False(t, r.IsUnavailable(1))
	})
	return isUnavailable
}

func TestLeaderWithFailedConnectionIsUnavailableAlthoughFollowersNameIt(t *testing.T) {
	require.True(t, callSilentLeader(t, step{Request: "n1 p1 read", IsDisconnected: true}))
}

func TestSilentLeaderThatAnswersPingsIsAvailable(t *testing.T) {
	require.False(t, callSilentLeader(t))
}
