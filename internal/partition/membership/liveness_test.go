package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLinkIsCutOnlyAfterUninterruptedContradiction(t *testing.T) {
	var monitor LinkMonitor
	contradicting, agreeing := newPlanInput(stable, withDeadNode(3), withResponse(2)).health, newPlanInput(stable, withDeadNode(3), withResponse(2, 3)).health
	require.Equal(t, LinkSuspected, monitor.RecordReport(stable, contradicting, time.Second))
	require.Equal(t, LinkUnchanged, monitor.RecordReport(stable, agreeing, time.Minute))
	require.Equal(t, LinkSuspected, monitor.RecordReport(stable, contradicting, time.Hour))
	require.Equal(t, LinkUnchanged, monitor.RecordReport(stable, contradicting, time.Hour+linkCutTimeout-1))
	require.Equal(t, LinkCut, monitor.RecordReport(stable, contradicting, time.Hour+linkCutTimeout))
}
