package handoff

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
)

func TestEndOfStallEndsSwitchThatHasNotStarted(t *testing.T) {
	for _, isRequested := range []bool{false, true} {
		n := newTestNode()
		n.view[leaderID] = liveness.Peer{IsReachable: true, IsStalled: true}
		l := n.addLeader(1)
		require.True(t, l.switcher.SwitchIfDraining())
		if isRequested {
			l.switcher.RequestSwitch(l, l.switcher.GetTarget())
		}
		n.view[leaderID] = liveness.Peer{IsReachable: true}
		l.switcher.AdvanceSwitch()
		require.Equal(t, isRequested, l.switcher.IsActive())
	}
}
