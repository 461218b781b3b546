package txn

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A transaction that is prepared elsewhere is settled once it has waited for abandonedDelay.
func TestJoinDelayStaysShortAfterHoldTimeoutsHaveDoubled(t *testing.T) {
	require.Equal(t, maxJoinDelay, getJoinDelay(minBarrierTimeout))
	require.Less(t, getJoinDelay(maxRoundTimeout), abandonedDelay/4)
}
