package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

func TestRenewalRecreatesNoPinAfterLoss(t *testing.T) {
	f := newFixture(t)
	f.partition.State.LostBefore = startTime
	renewal := newPin(1)
	renewal.PinRange = &api.RangeRead{Start: []byte{0}, End: []byte{0}}
	f.requireError(f.send(renewal), api.ErrorCode_ERROR_CODE_SNAPSHOT_EXPIRED)
	require.Nil(t, f.partition.History.GetPin(1))
}
