package raftsnapshot

import (
	"slices"
	"sync"
	"sync/atomic"
)

// maxOutgoingCount and maxIncomingCount bound a node's transfers. A node that is
// rebuilt has at least two senders, and an offer that it ignores costs offerTimeout.
const (
	maxOutgoingCount = 4
	maxIncomingCount = 2 * maxOutgoingCount
)

// Slots limits the transfers of all loops of a node. A released outgoing slot goes to
// the waiting receiver that holds the fewest, so one that is slow or ignores its offers cannot
// keep them all. Equal receivers take turns, and so do the partitions of each.
//
// It is safe for concurrent use. Invariant: no request waits while a slot is free.
type Slots struct {
	incomingCount atomic.Int32
	grantSlot     func(partitionID, nodeID uint64)

	mutex sync.Mutex
	// holderIDs holds the receiver of each used slot.
	holderIDs []uint64
	queues    []slotQueue
	isQueued  map[slotRequest]bool
}

// NewSlots returns free slots. grantSlot is called, on any loop, when a partition that has waited
// to send to nodeID gets a slot. It must cause a call of Sender.StartTransfer or ReleaseSlot.
func NewSlots(grantSlot func(partitionID, nodeID uint64)) *Slots {
	return &Slots{grantSlot: grantSlot, isQueued: make(map[slotRequest]bool)}
}

type slotRequest struct{ partitionID, nodeID uint64 }

// slotQueue holds the partitions that wait to send to nodeID. It is never empty.
type slotQueue struct {
	nodeID       uint64
	partitionIDs []uint64
}

// acquireSlot takes a free slot, or queues request unless it is waiting already.
func (s *Slots) acquireSlot(request slotRequest) (isAcquired bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.holderIDs) < maxOutgoingCount {
		s.holderIDs = append(s.holderIDs, request.nodeID)
		return true
	}
	if !s.isQueued[request] {
		index := slices.IndexFunc(s.queues, func(queue slotQueue) bool { return queue.nodeID == request.nodeID })
		if index < 0 {
			index, s.queues = len(s.queues), append(s.queues, slotQueue{nodeID: request.nodeID})
		}
		s.isQueued[request], s.queues[index].partitionIDs = true, append(s.queues[index].partitionIDs, request.partitionID)
	}
	return false
}

// ReleaseSlot passes a slot for sending to nodeID to the next waiting partition, if any.
func (s *Slots) ReleaseSlot(nodeID uint64) {
	if next, isGranted := s.reassignSlot(nodeID); isGranted {
		s.grantSlot(next.partitionID, next.nodeID)
	}
}

// reassignSlot frees a slot of nodeID. If isGranted, next now holds it.
func (s *Slots) reassignSlot(nodeID uint64) (next slotRequest, isGranted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.Index(s.holderIDs, nodeID)
	if s.holderIDs = slices.Delete(s.holderIDs, index, index+1); len(s.queues) == 0 {
		return next, false
	}
	queue := slices.MinFunc(s.queues, func(a, b slotQueue) int { return s.countSlots(a.nodeID) - s.countSlots(b.nodeID) })
	s.queues = slices.DeleteFunc(s.queues, func(other slotQueue) bool { return other.nodeID == queue.nodeID })
	if len(queue.partitionIDs) > 1 {
		s.queues = append(s.queues, slotQueue{queue.nodeID, queue.partitionIDs[1:]})
	}
	next, s.holderIDs = slotRequest{queue.partitionIDs[0], queue.nodeID}, append(s.holderIDs, queue.nodeID)
	delete(s.isQueued, next)
	return next, true
}

func (s *Slots) countSlots(nodeID uint64) (count int) {
	for _, id := range s.holderIDs {
		if id == nodeID {
			count++
		}
	}
	return count
}
