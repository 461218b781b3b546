package storage

import (
	"math"
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// GetNamedPin returns the pin of the named snapshot with snapshotID, or nil.
func (h *History) GetNamedPin(snapshotID uint64) *api.NamedSnapshot {
	return h.state.NamedPins.FindByID(snapshotID)
}

// HasFinalVersions reports whether read belongs to a pinned named snapshot, and no later entry can change its
// result. That follows from the applied entries alone, so any replica may then execute it.
func (p *Partition) HasFinalVersions(read *api.Read) bool {
	pin := p.History.GetNamedPin(read.SnapshotId)
	return pin != nil && pin.Timestamp == read.Timestamp && p.GetResolvedTimestamp() >= read.Timestamp && !p.State.Restore.GetIsFenced()
}

// FindReclaimablePin returns the oldest named pin that causes undo records and that a full disk may end, or nil.
func (h *History) FindReclaimablePin() (oldest *api.NamedSnapshot) {
	for _, pin := range h.state.NamedPins.GetSnapshots() {
		if !pin.SurvivesFullDisk && pin.Timestamp < h.state.Clock && (oldest == nil || pin.Timestamp < oldest.Timestamp) {
			oldest = pin
		}
	}
	return oldest
}

// getLowestNamedTimestamp returns math.MaxInt64 if there is no named pin.
func (h *History) getLowestNamedTimestamp() int64 {
	timestamp := int64(math.MaxInt64)
	for _, pin := range h.state.NamedPins.GetSnapshots() {
		timestamp = min(timestamp, pin.Timestamp)
	}
	return timestamp
}

// getLowestPinnedTimestamp returns the timestamp above which the undo records are needed.
func (h *History) getLowestPinnedTimestamp() int64 {
	if len(h.state.Pins) == 0 {
		return h.getLowestNamedTimestamp()
	}
	return min(h.state.Pins[0].Timestamp, h.getLowestNamedTimestamp())
}

// hasVersionsOf reports whether the state at the timestamp of snapshot can be read once it is pinned.
func (h *History) hasVersionsOf(snapshot *api.NamedSnapshot) bool {
	pin := h.GetPin(snapshot.Id)
	return h.state.Clock <= snapshot.Timestamp || pin != nil && pin.Timestamp <= snapshot.Timestamp
}

// applySnapshotCatalog drops the named pins that catalog lacks or is deleting, and adds those of the snapshots
// that are being created. It never adds an active one: a partition that lacks its pin has lost data or was restored.
func (h *History) applySnapshotCatalog(catalog *api.SnapshotCatalog) {
	if catalog.Version <= h.state.NamedPins.GetVersion() {
		return
	}
	h.dropNamedPins(func(pin *api.NamedSnapshot) bool {
		snapshot := catalog.FindByID(pin.Id)
		return snapshot == nil || snapshot.IsDeleting
	})
	pins := &api.SnapshotCatalog{Version: catalog.Version, Snapshots: slices.Clone(h.state.NamedPins.GetSnapshots())}
	for _, snapshot := range catalog.Snapshots {
		if pins.FindByID(snapshot.Id) == nil && !snapshot.IsActive && !snapshot.IsDeleting && h.hasVersionsOf(snapshot) {
			pins.Snapshots = append(pins.Snapshots, &api.NamedSnapshot{Id: snapshot.Id, Timestamp: snapshot.Timestamp, SurvivesFullDisk: snapshot.SurvivesFullDisk})
		}
	}
	h.state.NamedPins = pins
}

// dropNamedPins replaces state.NamedPins, which the halves of a split and pending responses share.
func (h *History) dropNamedPins(isDropped func(*api.NamedSnapshot) bool) {
	pins := h.state.NamedPins
	if !slices.ContainsFunc(pins.GetSnapshots(), isDropped) {
		return
	}
	h.state.NamedPins = &api.SnapshotCatalog{Version: pins.Version, Snapshots: slices.DeleteFunc(slices.Clone(pins.Snapshots), isDropped)}
	h.restartUndoTrim()
}

func (h *History) dropAllNamedPins() {
	h.dropNamedPins(func(*api.NamedSnapshot) bool { return true })
}
