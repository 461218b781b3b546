package snapshot

import (
	"iter"
	"slices"

	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

const (
	// MaxPinCount bounds the pins of a partition, which are part of its state record, except for reservePinCount.
	MaxPinCount = 1024
	// reservePinCount further pins are for the certificates that have fewer than guaranteedPinCount.
	reservePinCount    = 256
	guaranteedPinCount = 16
)

// getCertificateID returns "" unless call has arrived over a client's TLS connection.
func getCertificateID(call service.Call) string {
	if connection, isAuthenticated := call.GetConnection().(env.AuthenticatedSender); isAuthenticated {
		return connection.GetCertificateID()
	}
	return ""
}

// mayAddPin reports whether the partition has capacity for a new pin of certificateID.
func (s *Service) mayAddPin(certificateID string) bool {
	if len(s.leader.Partition.State.Pins)+s.pendingPinCount < MaxPinCount {
		return true
	}
	if certificateID == "" {
		return false
	}
	ownedIDs := make(map[uint64]bool)
	for snapshotID := range s.iteratePinIDs() {
		if s.certificateIDsByPin[snapshotID] == certificateID {
			if ownedIDs[snapshotID] = true; len(ownedIDs) == guaranteedPinCount {
				return false
			}
		}
	}
	// Distinct IDs are counted, so that pending renewals cannot exhaust the reserve.
	return len(slices.Compact(slices.Sorted(s.iteratePinIDs()))) < MaxPinCount+reservePinCount
}

// recordPinOwner attributes a pin to the certificate of its latest request. It drops the entries of ended
// pins once they are the majority.
func (s *Service) recordPinOwner(snapshotID uint64, certificateID string) {
	if certificateID == "" {
		return
	}
	if s.certificateIDsByPin == nil || len(s.certificateIDsByPin) >= 2*(len(s.leader.Partition.State.Pins)+len(s.pendingPinIDs)) {
		retained := make(map[uint64]string)
		for id := range s.iteratePinIDs() {
			retained[id] = s.certificateIDsByPin[id]
		}
		s.certificateIDsByPin = retained
	}
	s.certificateIDsByPin[snapshotID] = certificateID
}

// iteratePinIDs yields the snapshot IDs of the applied and the proposed pins, with duplicates.
func (s *Service) iteratePinIDs() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for _, pin := range s.leader.Partition.State.Pins {
			if !yield(pin.Pin.SnapshotId) {
				return
			}
		}
		slices.Values(s.pendingPinIDs)(yield)
	}
}
