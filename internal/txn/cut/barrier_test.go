package cut

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// A transaction that is prepared elsewhere is aborted once it has waited for service.AbandonedDelay.
func TestJoinDelayStaysShortAfterBarrierTimeoutsHaveDoubled(t *testing.T) {
	require.Equal(t, maxJoinDelay, getJoinDelay(minBarrierTimeout))
	require.Less(t, getJoinDelay(maxRoundTimeout), service.AbandonedDelay/4)
}
