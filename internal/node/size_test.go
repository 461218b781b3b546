package node

import (
	"fmt"
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/engine"
	"github.com/handoffdb/handoffdb/internal/storage"
)

func TestFindSplitKey(t *testing.T) {
	for _, testCase := range []struct {
		name, start, end, keyFormat string
		rowCount                    int
		isDivisible                 bool
	}{
		{"whole key space", "", "", "%04d", 1000, true},
		{"long common prefix", "wallet/", "wallet0", "wallet/accounts/eu/%012d", 1000, true},
		{"rows on both sides of the range", "0300", "0500", "%04d", 1000, true},
		{"high bytes", "", "", "\xff\xff%c", 100, true},
		{"one row", "", "", "%d", 1, false},
		{"no rows", "a", "b", "%d", 10, false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			source := engine.NewMemory()
			batch := source.NewBatch()
			for index := range testCase.rowCount {
				const rowSpanIndex = 1
				key := fmt.Appendf(nil, testCase.keyFormat, index)
				batch.Set(storage.ListSpans(&api.Descriptor{Start: key})[rowSpanIndex].Start, make([]byte, 100))
			}
			batch.Commit()
			partition := &api.Descriptor{Id: 1, Start: []byte(testCase.start), End: []byte(testCase.end)}
			key := findSplitKey(source, partition)
			if (key != nil) != testCase.isDivisible {
				t.Fatalf("findSplitKey returned %q, expected a key: %t", key, testCase.isDivisible)
			}
			if key == nil {
				return
			}
			left, right := estimateRowSize(source, partition.Start, key), estimateRowSize(source, key, partition.End)
			if !partition.ContainsKey(key) || left > right || right > 2*left {
				t.Errorf("key %q leaves %d and %d bytes, expected a third to a half before it", key, left, right)
			}
		})
	}
}
