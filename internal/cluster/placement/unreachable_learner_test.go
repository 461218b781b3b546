package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLearnersBehindCutLinkAreReplacedAfterTimeout(t *testing.T) {
	m, settings := newBlockedModel(t), DefaultSettings()
	require.Empty(t, m.listMovesAfter(settings.ReplaceAfter-1, reportCutLink))
	moves := m.listMovesAfter(settings.ReplaceAfter, reportCutLink)
	require.Len(t, moves, settings.MaxMovesPerNode)
	for _, move := range moves {
		require.EqualValues(t, blockedNodeID, move.FromID)
	}
}
