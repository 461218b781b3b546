package handoff

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
)

func TestCongestedNodeReplacesLaggingTarget(t *testing.T) {
	n := newTestNode()
	n.view[leaderID] = liveness.Peer{IsReachable: true, IsDegraded: true, IsCongested: true}
	l := n.addLeader(1)
	l.log.AppendEntries([]raftlog.Entry{{Index: 1, Term: testTerm}})
	require.True(t, l.switcher.SwitchIfDraining())
	require.EqualValues(t, thirdID, l.switcher.GetTarget())
	startTime := n.now
	n.runUntil(t, func() bool { return l.switcher.IsSealed() || !l.switcher.IsActive() })
	require.True(t, l.switcher.IsTarget(targetID))
	require.Equal(t, maxCongestedLag, (n.now - startTime).Round(10*time.Millisecond))
}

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
