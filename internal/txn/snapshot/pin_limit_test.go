package snapshot

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

const firstOwnerID, secondOwnerID, lastOwnerID = 1, 2, 1000

// submitPin returns whether the pin is proposed, and does not apply it.
func (f *fixture) submitPin(ownerID, snapshotID uint64) (isAccepted bool) {
	call := &servicetest.Call{Request: newPin(snapshotID)}
	call.Request.PinOwnerId = ownerID
	call.Request.RangeGeneration = f.Partition.State.Partition.RangeGeneration
	f.snapshots.HandleCall(call)
	require.Equal(f, call.IsAnswered, call.Response.GetError().GetLimitReached(), "response %v", call.Response)
	return !call.IsAnswered
}

// pinUntilRefused returns the number of new pins that ownerID gets.
func (f *fixture) pinUntilRefused(ownerID uint64) (pinCount int) {
	for f.submitPin(ownerID, f.GetRandom()) {
		pinCount++
	}
	f.RunPending()
	return pinCount
}

func TestReserveIsBoundedPerCertificateAndInTotal(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, MaxPinCount, f.pinUntilRefused(firstOwnerID))
	require.Zero(t, f.pinUntilRefused(firstOwnerID))
	require.Zero(t, f.pinUntilRefused(0))
	for index := range reservePinCount / guaranteedPinCount {
		require.Equal(t, guaranteedPinCount, f.pinUntilRefused(secondOwnerID+uint64(index)))
	}
	require.Zero(t, f.pinUntilRefused(lastOwnerID))

	f.sendRequest(newUnpin(f.Partition.State.Pins[MaxPinCount].Pin.SnapshotId))
	require.Zero(t, f.pinUntilRefused(firstOwnerID))
	require.Equal(t, 1, f.pinUntilRefused(secondOwnerID))
}

func TestPendingRenewalsDoNotExhaustReserve(t *testing.T) {
	f := newFixture(t)
	f.pinUntilRefused(firstOwnerID)
	for range 2 * reservePinCount {
		require.True(t, f.submitPin(firstOwnerID, f.Partition.State.Pins[0].Pin.SnapshotId))
	}
	require.Equal(t, guaranteedPinCount, f.pinUntilRefused(secondOwnerID))
}

func TestLeaderChangesDoNotLetOneCertificateExhaustReserve(t *testing.T) {
	f := newFixture(t)
	for range 1 + reservePinCount/guaranteedPinCount {
		f.snapshots = NewService(f.NewLeadership(), f.snapshots.Dependencies)
		f.pinUntilRefused(firstOwnerID)
	}
	require.Equal(t, guaranteedPinCount, f.pinUntilRefused(secondOwnerID))
}

func TestRenewalDoesNotChangeOwnerOfPin(t *testing.T) {
	f := newFixture(t)
	f.pinUntilRefused(firstOwnerID)
	for _, pin := range f.Partition.State.Pins {
		require.True(t, f.submitPin(secondOwnerID, pin.Pin.SnapshotId))
	}
	require.Zero(t, f.pinUntilRefused(firstOwnerID))
	require.Equal(t, guaranteedPinCount, f.pinUntilRefused(secondOwnerID))
}
