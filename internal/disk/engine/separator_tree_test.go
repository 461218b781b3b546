package engine

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

// The keys have few letters, so that many are equal or prefixes of each other.
func TestSeparatorTreeMatchesBinarySearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, prefix := range []string{"", string(bytes.Repeat([]byte("p"), 300))} {
		drawKey := func() []byte {
			key := []byte(prefix)
			for range random.IntN(9) {
				key = append(key, "\x00a\xff"[random.IntN(3)])
			}
			return key
		}
		for _, entryCount := range []int{0, 1, separatorsPerNode, separatorsPerNode + 1, 2 * separatorsPerNode * separatorsPerNode} {
			keys, extents := make([][]byte, entryCount), make([]extent, entryCount)
			for index := range keys {
				keys[index] = drawKey()
			}
			slices.SortFunc(keys, bytes.Compare)
			var builder separatorTreeBuilder
			var offset uint64
			for index, key := range keys {
				if random.IntN(100) == 0 {
					offset += 1 << 33
				}
				extents[index] = extent{offset, random.Uint64N(5000)}
				builder.addEntry(key, extents[index])
				offset += extents[index].length
			}
			tree := builder.finishTree()
			for range 5000 {
				key := drawKey()
				index, _ := slices.BinarySearchFunc(keys, key, bytes.Compare)
				if actual, found := tree.seekKey(key); found != (index < entryCount) || found && actual != extents[index] {
					t.Fatalf("seekKey(%q) = %v, %t, expected entry %d of %d", key, actual, found, index, entryCount)
				}
			}
		}
	}
}
