package node

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
)

func TestFindSplitKey(t *testing.T) {
	for _, testCase := range []struct {
		name, start, end, keyFormat string
		rowCount                    int
		isDivisible                 bool
	}{
		{"whole key space", "", "", "%04d", 1000, true},
		{"long common prefix", "wallet/", "wallet0", "wallet/accounts/eu/%012d", 1000, true},
		{"common prefix of 4,000 bytes", "", "", strings.Repeat("prefix/!", 500) + "%04d", 1000, true},
		{"rows on both sides of the range", "0300", "0500", "%04d", 1000, true},
		{"high bytes", "", "", "\xff\xff%c", 100, true},
		{"one row", "", "", "%d", 1, false},
		{"no rows", "a", "b", "%d", 10, false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			source := engine.NewMemory()
			batch := source.NewBatch()
			for index := range testCase.rowCount {
				key := fmt.Appendf(nil, testCase.keyFormat, index)
				batch.Set(getRowSpan(key, nil).Start, make([]byte, 100))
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

func TestFindSplitKeyDividesLargeValuesThatShareTable(t *testing.T) {
	const largeRowCount, smallRowCount = 30, 600
	source, err := engine.OpenPebble(t.TempDir(), engine.PebbleOptions{})
	if err != nil {
		t.Fatal(err)
	}
	defer source.Close()
	batch := source.NewBatch()
	putRows := func(keyFormat string, rowCount, valueBytes int) {
		for index := range rowCount {
			value := make([]byte, valueBytes)
			rand.Read(value)
			batch.Set(getRowSpan(fmt.Appendf(nil, keyFormat, index), nil).Start, value)
		}
	}
	putRows("account/%03d", smallRowCount, 100)
	putRows("large/%02d", largeRowCount, 100_000)
	batch.Commit()
	source.Flush()
	if key := string(findSplitKey(source, &api.Descriptor{Id: 1})); key < "large/1" || key > "large/15" {
		t.Errorf("the split key is %q, expected one after 10 to 15 of the %d large rows", key, largeRowCount)
	}
	if size := estimateRowSize(source, nil, []byte("b")); size > 2*smallRowCount*100 {
		t.Errorf("the %d small rows are estimated at %d bytes, expected none of the large rows to count", smallRowCount, size)
	}
}

func TestFindSplitKeyDividesCompressibleRowsBeyondTheScanLimit(t *testing.T) {
	const rowBytes = 256 << 10
	const rowCount = 5 * maxScanBytes / 4 / rowBytes
	source, err := engine.OpenPebble(t.TempDir(), engine.PebbleOptions{})
	if err != nil {
		t.Fatal(err)
	}
	defer source.Close()
	formatKey := func(index int) string { return fmt.Sprintf("%s%04d", strings.Repeat("p", 300), index) }
	for index := range rowCount {
		batch := source.NewBatch()
		batch.Set(getRowSpan([]byte(formatKey(index)), nil).Start, make([]byte, rowBytes))
		batch.Commit()
	}
	source.Flush()
	if size := estimateRowSize(source, nil, nil); size < rowCount*rowBytes {
		t.Errorf("the estimate is %d bytes, expected at least %d", size, rowCount*rowBytes)
	}
	if key := string(findSplitKey(source, &api.Descriptor{Id: 1})); key < formatKey(rowCount/4) || key > formatKey(rowCount/2) {
		t.Errorf("the split key is %q, expected one after a quarter to a half of %d rows", key, rowCount)
	}
}
