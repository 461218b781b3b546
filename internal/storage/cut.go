package storage

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
)

// applyCut keeps the lowest timestamp of a pin's cuts, since a later attempt may have failed elsewhere.
func (p *Partition) applyCut(cut *api.CutRecord) {
	p.State.Clock = max(p.State.Clock, cut.Timestamp)
	pin := p.GetPin(cut.SnapshotId)
	if pin == nil || pin.CutTimestamp != 0 && pin.CutTimestamp <= cut.Timestamp {
		return
	}
	// The halves of a split share their pins.
	updated := proto.CloneOf(pin)
	updated.CutTimestamp = cut.Timestamp
	p.State.Pins[slices.Index(p.State.Pins, pin)] = updated
}
