package storage

import (
	"cmp"
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// applyCut keeps the lowest timestamp of a pin's cuts, since a later attempt may have failed elsewhere.
func (p *Partition) applyCut(cut *api.CutRecord) {
	p.State.Clock = max(p.State.Clock, cut.Timestamp)
	if pin := p.GetPin(cut.SnapshotId); pin != nil {
		pin = p.unsharePin(pin)
		pin.CutTimestamp, pin.MaxCutTimestamp = min(cmp.Or(pin.CutTimestamp, cut.Timestamp), cut.Timestamp), max(pin.MaxCutTimestamp, cut.Timestamp)
		if pin.IsUnopened && !slices.Contains(pin.ReportedTimestamps, cut.Timestamp) {
			pin.ReportedTimestamps = append(pin.ReportedTimestamps, cut.Timestamp)
		}
	}
}
