package engine

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func formatCachedKey(index int) []byte { return fmt.Appendf(nil, "r%05d", index) }

func TestRowCacheMatchesModelDuringLoads(t *testing.T) {
	const keyCount, stepCount = 400, 3 * maxInvalidationCount
	target := openTestPebbleWith(t, PebbleOptions{fileSystem: vfs.NewMem(), PreloadedSpan: fullSpan, missSampleInterval: 1, rangeRowCount: 50})
	defer closeTestPebble(t, target)
	ctx, stopLoads := context.WithCancel(t.Context())
	var loads sync.WaitGroup
	defer loads.Wait()
	defer stopLoads()
	loads.Go(func() {
		for loader := newRangeLoader(target); ctx.Err() == nil; {
			key := formatCachedKey(rand.IntN(keyCount))
			target.rows.mutex.Lock()
			target.rows.dropRanges(func(loaded *loadedRange) bool { return loaded.containsKey(key) })
			target.rows.mutex.Unlock()
			loader.loadUpToKey(ctx, key)
		}
	})
	content, random := model{}, rand.New(rand.NewPCG(1, 1))
	for step := range stepCount {
		first := random.IntN(keyCount)
		span, value := Span{formatCachedKey(first), formatCachedKey(first + 1 + random.IntN(8))}, fmt.Append(nil, step>>random.IntN(8))
		if step%4 == 0 {
			ingestion := target.NewIngestion([]Span{span})
			require.NoError(t, ingestion.Add(span.Start, value))
			ingestion.Commit()
			content.deleteRange(span)
			content[string(span.Start)] = string(value)
		} else {
			batch := target.NewBatch()
			if step%4 == 1 {
				batch.DeleteRange(span)
				content.deleteRange(span)
			}
			batch.Delete(span.End)
			delete(content, string(span.End))
			for range 8 {
				key := formatCachedKey(random.IntN(keyCount))
				batch.Set(key, value)
				content[string(key)] = string(value)
			}
			batch.Commit()
			target.Flush()
		}
		for index := range keyCount {
			key := formatCachedKey(index)
			expected, isExpected := content[string(key)]
			if actual, found := target.Get(key); found != isExpected || string(actual) != expected {
				t.Fatalf("step %d: Get(%q) = %q, %t, expected %q, %t", step, key, actual, found, expected, isExpected)
			}
		}
	}
}

func TestLoadedRangeAnswersFromMemory(t *testing.T) {
	const keyCount = 20_000
	target := openTestPebbleWith(t, PebbleOptions{fileSystem: vfs.NewMem(), PreloadedSpan: fullSpan, rangeRowCount: 1000})
	defer closeTestPebble(t, target)
	batch := target.NewBatch()
	for index := range keyCount {
		batch.Set(formatCachedKey(index), []byte("value"))
	}
	batch.Commit()
	target.Flush()
	target.loader.loadUpToKey(t.Context(), formatCachedKey(keyCount-1))
	target.NewIngestion([]Span{{[]byte("r"), formatCachedKey(0)}}).Commit()
	absentCount := 0
	for index := range keyCount {
		key := formatCachedKey(index)
		_, found := target.rows.values.getValueBytes(hashKey(key), key)
		require.True(t, found, "key %q is not cached", key)
		if key = append(key, '/'); target.rows.isAbsent(hashKey(key), key) {
			absentCount++
		}
	}
	require.Greater(t, absentCount, keyCount*99/100)
}
