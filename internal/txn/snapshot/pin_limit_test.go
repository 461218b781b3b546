package snapshot

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

type certificateConnection struct {
	env.Sender
	certificateID string
}

func (c certificateConnection) GetCertificateID() string { return c.certificateID }

// submitPin returns whether the pin is proposed, and does not apply it.
func (f *fixture) submitPin(certificateID string, snapshotID uint64) (isAccepted bool) {
	call := &servicetest.Call{Request: newPin(snapshotID), Connection: certificateConnection{certificateID: certificateID}}
	call.Request.RangeGeneration = f.Partition.State.Partition.RangeGeneration
	f.snapshots.HandleCall(call)
	require.Equal(f, call.IsAnswered, call.Response.GetError().GetLimitReached(), "response %v", call.Response)
	return !call.IsAnswered
}

// pinUntilRefused returns the number of new pins that certificateID gets.
func (f *fixture) pinUntilRefused(certificateID string) (pinCount int) {
	for f.submitPin(certificateID, f.GetRandom()) {
		pinCount++
	}
	f.RunPending()
	return pinCount
}

func TestReserveIsBoundedPerCertificateAndInTotal(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, MaxPinCount, f.pinUntilRefused("first"))
	require.Zero(t, f.pinUntilRefused("first"))
	require.Zero(t, f.pinUntilRefused(""))
	for index := range reservePinCount / guaranteedPinCount {
		require.Equal(t, guaranteedPinCount, f.pinUntilRefused(strconv.Itoa(index)))
	}
	require.Zero(t, f.pinUntilRefused("last"))

	f.sendRequest(newUnpin(f.Partition.State.Pins[MaxPinCount].Pin.SnapshotId))
	require.Zero(t, f.pinUntilRefused("first"))
	require.Equal(t, 1, f.pinUntilRefused("0"))
}

func TestPendingRenewalsDoNotExhaustReserve(t *testing.T) {
	f := newFixture(t)
	f.pinUntilRefused("first")
	for range 2 * reservePinCount {
		require.True(t, f.submitPin("first", f.Partition.State.Pins[0].Pin.SnapshotId))
	}
	require.Equal(t, guaranteedPinCount, f.pinUntilRefused("second"))
}

func TestOwnersOfEndedPinsAreDropped(t *testing.T) {
	f := newFixture(t)
	for snapshotID := uint64(1); snapshotID <= 100; snapshotID++ {
		f.submitPin("first", snapshotID)
		f.RunPending()
		f.sendRequest(newUnpin(snapshotID))
	}
	require.Len(t, f.snapshots.certificateIDsByPin, 1)
}

// The owners of pins are not replicated, so each leader grants guaranteedPinCount again.
func TestKnownIssueLeaderChangesLetOneCertificateExhaustReserve(t *testing.T) {
	f := newFixture(t)
	for range 1 + reservePinCount/guaranteedPinCount {
		f.snapshots = NewService(f.NewLeadership(), f.snapshots.Dependencies)
		f.pinUntilRefused("first")
	}
	require.Zero(t, f.pinUntilRefused("second"))
}
