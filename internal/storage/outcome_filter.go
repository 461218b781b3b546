package storage

import (
	"encoding/binary"
	"math/bits"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// With maxFilterSlotCount slots (1 MiB), a transaction that 1,000 later ones have
	// overtaken is a false positive in about 0.1% of cases.
	maxFilterSlotCount = 1 << 17
	// filterLineSlotCount slots fill a cache line.
	filterLineSlotCount = 8
)

// outcomeFilter proves that a recent transaction has no outcome. An ID hashes to two
// slots, each of which holds the latest start time of any outcome that hashes to it.
// Old outcomes thus stop mattering without being deleted.
type outcomeFilter struct {
	slotCount int
	// startTimes is nil before the first outcome.
	startTimes []int64
}

// newOutcomeFilter returns a filter of at least slotCount slots, up to the maximum.
func newOutcomeFilter(slotCount int) outcomeFilter {
	return outcomeFilter{slotCount: 1 << bits.Len(uint(min(max(slotCount, filterLineSlotCount), maxFilterSlotCount)-1))}
}

// getSlots returns two slots of one cache line.
func (f *outcomeFilter) getSlots(partitionID uint64, id api.TransactionID) (first, second *int64) {
	high, low := bits.Mul64(binary.BigEndian.Uint64(id[8:])+uint64(id.StartTime())+partitionID*0x9e3779b97f4a7c15, 0xd6e8feb86659fd93)
	hash := high ^ low
	index := hash & uint64(f.slotCount-1)
	return &f.startTimes[index], &f.startTimes[index^(1+hash>>32%(filterLineSlotCount-1))]
}

func (f *outcomeFilter) addOutcome(partitionID uint64, id api.TransactionID) {
	if f.startTimes == nil {
		f.startTimes = make([]int64, f.slotCount)
	}
	first, second := f.getSlots(partitionID, id)
	*first, *second = max(*first, id.StartTime()), max(*second, id.StartTime())
}

// mayContain is true for every ID that was added for partitionID.
func (f *outcomeFilter) mayContain(partitionID uint64, id api.TransactionID) bool {
	if f.startTimes == nil {
		return false
	}
	first, second := f.getSlots(partitionID, id)
	return id.StartTime() <= min(*first, *second)
}
