package txn

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// isMarkedRenewal reports whether a pin request names an empty range, as a renewal does.
func isMarkedRenewal(request *api.Request) bool {
	return !api.IsBeforeEnd(request.PinRange.GetStart(), request.PinRange.GetEnd())
}

// mayPrecedeLoss reports whether read may belong to a snapshot that was opened before pin was recreated.
// Only a stored pin of format version 3 can be unopened.
func mayPrecedeLoss(read *api.Read, pin *logpb.SnapshotPin) bool {
	return pin.IsUnopened && !isEmptyRead(read) && !slices.Contains(pin.ReportedTimestamps, read.Timestamp)
}
