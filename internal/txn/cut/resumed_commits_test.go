package cut

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

func TestDelayedCommitsResumeOverSeveralTurns(t *testing.T) {
	const commitCount, commitDuration = 20, 4 * time.Millisecond
	m, countsByTurn := newBlockedMember(t), map[time.Duration]int{}
	for range commitCount {
		m.cuts.DelayCommit(&servicetest.Call{}, func() {
			countsByTurn[m.Environment.Loop.Now()]++
			m.Now += commitDuration
		})
	}
	m.sendStep(api.CutStep_CUT_STEP_RELEASE, 50)
	for m.Environment.Loop.GetBacklog() > 0 {
		m.Environment.Loop.RunTurn()
	}
	resumedCount := 0
	for _, count := range countsByTurn {
		require.LessOrEqual(t, count, 4, "commits in one turn")
		resumedCount += count
	}
	require.Equal(t, commitCount, resumedCount)
}
