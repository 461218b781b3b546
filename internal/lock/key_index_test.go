package lock

import (
	"fmt"
	"slices"
	"testing"
)

func TestKeyIndexOrdersEntriesBeyondUnorderedLimit(t *testing.T) {
	const entryCount = 2 * maxUnorderedCount
	index := newKeyIndex[int]()
	var expected, actual []string
	for number := entryCount; number > 0; number-- {
		index.add(fmt.Appendf(nil, "%06d", number))
	}
	if count := index.unordered.Len(); count != maxUnorderedCount {
		t.Errorf("a range request must sort %d entries, expected %d", count, maxUnorderedCount)
	}
	for number := 1; number <= entryCount; number++ {
		if key := fmt.Sprintf("%06d", number); number%2 == 0 {
			index.remove(index.find([]byte(key)))
		} else {
			expected = append(expected, key)
		}
	}
	index.visitRange(nil, nil, func(e *entry[int]) bool {
		actual = append(actual, string(e.key))
		return true
	})
	if !slices.Equal(actual, expected) {
		t.Errorf("visited %d keys, expected the %d odd ones in order", len(actual), len(expected))
	}
}
