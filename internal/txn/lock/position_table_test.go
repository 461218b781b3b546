package lock

import (
	"testing"

	"pgregory.net/rapid"
)

// The hashes collide in their low bits, and their probes wrap around the end of the table.
func TestPositionTableAgreesWithMap(t *testing.T) {
	var hashes []uint64
	for high := range uint64(12) {
		for _, offset := range []int64{-2, -1, 0, 1, 5} {
			hashes = append(hashes, (high+1)<<32+uint64(offset))
		}
	}
	rapid.Check(t, func(t *rapid.T) {
		var table positionTable
		expected := map[uint64]thinPosition{}
		for step, hash := range rapid.SliceOfN(rapid.SampledFrom(hashes), 1, 300).Draw(t, "hashes") {
			if _, isPresent := expected[hash]; isPresent {
				delete(expected, hash)
				table.deletePosition(hash)
			} else {
				expected[hash] = thinPosition{offset: uint32(step)}
				table.addPosition(hash, expected[hash])
			}
			for _, hash := range hashes {
				expectedPosition, isExpected := expected[hash]
				if position, isFound := table.getPosition(hash); isFound != isExpected || position != expectedPosition {
					t.Fatalf("getPosition(%#x) = %v, %t, expected %v, %t", hash, position, isFound, expectedPosition, isExpected)
				}
			}
		}
	})
}
