package txn

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// A loss drops a partition's pins, and the renewal of a client of format version 1 or 2 equals its
// first pin. The recreated pin must not serve that snapshot, which may have included lost commits.
//
// Every client either reads at the timestamp that all its pins have reported, or first sends each
// partition an empty read. A renewal does neither, so after a loss a pin awaits one of the two.

// pinOpeningFormatVersion is the first whose builds apply an logpb.PinOpening.
const pinOpeningFormatVersion = 3

// isMarkedRenewal reports whether a pin request names an empty range, as a renewal of format version 3 does.
func isMarkedRenewal(request *api.Request) bool {
	return !api.IsBeforeEnd(request.PinRange.GetStart(), request.PinRange.GetEnd())
}

func (m *Manager) newPinCommand(pin *api.Pin) *logpb.Command {
	if m.partition.State.LostBefore != 0 && m.replica.GetFormatVersion() >= pinOpeningFormatVersion {
		return &logpb.Command{Body: &logpb.Command_UnopenedPin{UnopenedPin: pin}}
	}
	return &logpb.Command{Body: &logpb.Command_Pin{Pin: pin}}
}

// mayPrecedeLoss reports whether read may belong to a snapshot that was opened before pin was recreated.
func mayPrecedeLoss(read *api.Read, pin *logpb.SnapshotPin) bool {
	return pin.IsUnopened && !isEmptyRead(read) && !slices.Contains(pin.ReportedTimestamps, read.Timestamp)
}

// reportPinTimestamp answers a pin request. An unopened pin logs its first timestamp and then
// repeats it, which to the client equals a delayed response.
func (m *Manager) reportPinTimestamp(call Call, timestamp int64) {
	snapshotID := call.GetRequest().GetPin().SnapshotId
	switch pin := m.partition.History.GetPin(snapshotID); {
	// A marked renewal has not waited for the prepared writers, and its client ignores the timestamp.
	case !pin.GetIsUnopened() || isMarkedRenewal(call.GetRequest()):
		call.Respond(&api.Response{Timestamp: timestamp})
	case len(pin.ReportedTimestamps) > 0:
		call.Respond(&api.Response{Timestamp: slices.Min(pin.ReportedTimestamps)})
	case !m.isFrozen:
		m.proposePinOpening(snapshotID, timestamp, func() { m.reportPinTimestamp(call, timestamp) })
	}
}

func (m *Manager) proposePinOpening(snapshotID uint64, reportedTimestamp int64, applied func()) {
	opening := &logpb.PinOpening{SnapshotId: snapshotID, ReportedTimestamp: reportedTimestamp}
	m.propose(&logpb.Command{Body: &logpb.Command_PinOpening{PinOpening: opening}}, func(storage.Effects) { applied() })
}
