package snapshot

import "slices"

const (
	// MaxPinCount bounds the pins of a partition, which are part of its state record, except for reservePinCount.
	MaxPinCount = 1024
	// reservePinCount further pins are for the certificates that have fewer than guaranteedPinCount.
	reservePinCount    = 256
	guaranteedPinCount = 16
)

// mayAddPin reports whether the partition has capacity for a new pin of ownerID, which is 0 without TLS.
func (s *Service) mayAddPin(ownerID uint64) bool {
	applied := s.leader.Partition.State.Pins
	if len(applied)+len(s.pendingPins) < MaxPinCount {
		return true
	}
	// Distinct snapshots are counted, so that pending renewals use no capacity. A pin keeps its first owner.
	ownerIDsBySnapshot, ownedCount := make(map[uint64]uint64, len(applied)), 0
	for _, pin := range slices.Backward(s.pendingPins) {
		ownerIDsBySnapshot[pin.SnapshotId] = pin.OwnerId
	}
	for _, pin := range applied {
		ownerIDsBySnapshot[pin.Pin.SnapshotId] = pin.Pin.OwnerId
	}
	for _, id := range ownerIDsBySnapshot {
		if id == ownerID {
			ownedCount++
		}
	}
	if ownerID != 0 && ownedCount < guaranteedPinCount {
		return len(ownerIDsBySnapshot) < MaxPinCount+reservePinCount
	}
	return len(ownerIDsBySnapshot) < MaxPinCount
}
