package api

import "slices"

// GetLossCount returns 0 if no recovery of the partition, or of one that it was later split
// from, has lost data. Otherwise it returns the unsafe recovery count, which each further loss increases.
func (d *Descriptor) GetLossCount() uint64 {
	if d.GetLostBefore() == 0 {
		return 0
	}
	return d.GetUnsafeRecoveryCount()
}

// ParticipantList is a message that lists the participants of a commit with their loss counts.
type ParticipantList interface {
	GetParticipants() []uint64
	// GetLossCounts returns one count for each participant, or none if all are 0.
	GetLossCounts() []uint64
}

// GetLossCountAt returns the loss count of the participant at index.
func GetLossCountAt(list ParticipantList, index int) uint64 {
	if counts := list.GetLossCounts(); len(counts) > 0 {
		return counts[index]
	}
	return 0
}

// FindLossCount returns the loss count of partitionID in list, or 0 if list omits it.
func FindLossCount(list ParticipantList, partitionID uint64) uint64 {
	if index := slices.Index(list.GetParticipants(), partitionID); index >= 0 {
		return GetLossCountAt(list, index)
	}
	return 0
}

// CollectLossCounts returns the loss counts of a ParticipantList. It does not allocate if all are 0.
func CollectLossCounts(participantCount int, getCount func(index int) uint64) (counts []uint64) {
	for index := range participantCount {
		if count := getCount(index); count != 0 {
			if counts == nil {
				counts = make([]uint64, participantCount)
			}
			counts[index] = count
		}
	}
	return counts
}
