package storage

import "github.com/handoffdb/handoffdb/api"

// applyCut keeps the lowest timestamp of a pin's cuts, since a later attempt may have failed elsewhere.
func (p *Partition) applyCut(cut *api.CutRecord) {
	p.State.Clock = max(p.State.Clock, cut.Timestamp)
	if pin := p.GetPin(cut.SnapshotId); pin != nil && (pin.CutTimestamp == 0 || pin.CutTimestamp > cut.Timestamp) {
		p.unsharePin(pin).CutTimestamp = cut.Timestamp
	}
}
