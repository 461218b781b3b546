package cleanup

import "time"

// A partition resolves intents one entry at a time, whereas any number of transactions spill at
// once. While those entries are behind, they therefore pace the spills.

// minBacklogOwnerCount is the number of transactions with unresolved intents from which spills are paced.
const minBacklogOwnerCount = 16

// spillPacer holds the spill entries that wait for intent resolutions, in order.
type spillPacer struct {
	waiting []pacedSpill
	// creditBytes is what intent resolutions have granted to waiting.
	creditBytes int
	// waitEndTime is the argument of PaceSpillsUntil.
	waitEndTime time.Duration
}

type pacedSpill struct {
	isOpen    func() bool
	costBytes int
	schedule  func()
}

// PaceSpill calls schedule once there is room for a spill entry of byteCount bytes, unless its transaction
// has ended by then. One entry that resolves intents moves at least a row, and at most a transaction.
func (s *Service) PaceSpill(byteCount int, isFirst bool, isOpen func() bool, schedule func()) {
	costBytes := min(byteCount, s.leader.Settings.BulkBytes)
	if isFirst {
		costBytes = s.leader.Settings.BulkBytes
	}
	s.spills.waiting = append(s.spills.waiting, pacedSpill{isOpen, costBytes, schedule})
	s.releaseSpills(0)
}

// releaseSpills adds creditBytes, and schedules the spills that the credit covers, or all
// without a backlog.
func (s *Service) releaseSpills(creditBytes int) {
	pacer := &s.spills
	if len(pacer.waiting) == 0 {
		return
	}
	ownerCount := s.leader.Partition.Intents.CountUnresolvedOwners()
	hasBacklog := ownerCount >= minBacklogOwnerCount || ownerCount > 0 && s.leader.Loop.Now() < pacer.waitEndTime
	for pacer.creditBytes += creditBytes; len(pacer.waiting) > 0; {
		if spill := pacer.waiting[0]; spill.isOpen() {
			if hasBacklog && pacer.creditBytes < spill.costBytes {
				return
			}
			pacer.creditBytes -= spill.costBytes
			spill.schedule()
		}
		pacer.waiting[0], pacer.waiting = pacedSpill{}, pacer.waiting[1:]
	}
	pacer.creditBytes = 0
}

// PaceSpillsUntil paces the spills behind any unresolved intents, for which a commit waits until endTime.
func (s *Service) PaceSpillsUntil(endTime time.Duration) { s.spills.waitEndTime = endTime }
