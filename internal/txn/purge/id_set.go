package purge

import (
	"cmp"
	"math/bits"
	"slices"
)

// idSet is an immutable set of partition IDs. It holds, in ascending order, each ID whose
// membership differs from that of the ID below it.
type idSet []uint64

// decodeIDSet is the inverse of idSet.encode.
func decodeIDSet(runLengths []uint64) idSet {
	set := idSet(slices.Clone(runLengths[:len(runLengths)&^1]))
	for index := 1; index < len(set); index++ {
		set[index] += set[index-1]
	}
	return set
}

func (s idSet) encode() (runLengths []uint64) {
	runLengths = slices.Clone(s)
	for index := 1; index < len(s); index++ {
		runLengths[index] -= s[index-1]
	}
	return runLengths
}

func (s idSet) containsID(id uint64) bool {
	index, isBoundary := slices.BinarySearch(s, id)
	return isBoundary == (index%2 == 0)
}

// getDigest returns a hash, which is 0 for the empty set.
func (s idSet) getDigest() (digest uint64) {
	for _, boundary := range s {
		high, low := bits.Mul64(digest+boundary+1, 0xd6e8feb86659fd93)
		digest = high ^ low
	}
	return digest
}

// toggleIDs returns the IDs that are in exactly one of a and b.
func toggleIDs(a, b idSet) (result idSet) {
	boundaries := slices.Concat(a, b)
	slices.Sort(boundaries)
	for _, boundary := range boundaries {
		if last := len(result) - 1; last >= 0 && result[last] == boundary {
			result = result[:last]
		} else {
			result = append(result, boundary)
		}
	}
	return result
}

// uniteSets returns the IDs that are in any of sets.
func uniteSets(sets []idSet) (result idSet) {
	runs := slices.Collect(slices.Chunk(slices.Concat(sets...), 2))
	slices.SortFunc(runs, func(a, b idSet) int { return cmp.Compare(a[0], b[0]) })
	for _, run := range runs {
		if last := len(result) - 1; last >= 0 && run[0] <= result[last] {
			result[last] = max(result[last], run[1])
		} else {
			result = append(result, run...)
		}
	}
	return result
}
