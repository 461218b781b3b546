package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Expected to fail: the lag of a reader that is still working through its buffer must remain known.
func TestKnownIssueLagOfPausedReaderIsForgotten(t *testing.T) {
	var registry Registry
	registry.lags.recordLag(1, time.Minute, 0)
	require.Len(t, registry.ListLags(lagPeriod), 1)
	require.Empty(t, registry.ListLags(2*lagPeriod))
}
