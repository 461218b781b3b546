package storage

import "github.com/handoffdb/handoffdb/api"

// applyCut keeps the lowest timestamp of a pin's cuts, since a later attempt may have failed elsewhere.
func (p *Partition) applyCut(cut *api.CutRecord) {
	p.State.Clock = max(p.State.Clock, cut.Timestamp)
	pin := p.GetPin(cut.SnapshotId)
	if pin == nil || pin.CutTimestamp != 0 && pin.CutTimestamp <= cut.Timestamp {
		return
	}
	p.unsharePin(pin).CutTimestamp = cut.Timestamp
}
