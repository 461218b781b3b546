package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestListOfLaggingVotersExpiresOnlyOnFollower(t *testing.T) {
	for _, isLeader := range []bool{false, true} {
		var registry LaggingRegistry
		voters := registry.NewList(7)
		require.True(t, voters.SetIDs(ids{3}))
		require.True(t, voters.Tick(laggingLeaseDuration, isLeader))
		require.Equal(t, isLeader, voters.Tick(time.Millisecond, isLeader))
		require.Equal(t, isLeader, registry.IsLagging(7, 3))
	}
}
