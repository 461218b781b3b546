package engine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// newSmallestValueCache returns a cache whose shards hold one record of the largest size.
func newSmallestValueCache(t *testing.T) *valueCache {
	cache, err := newValueCache(0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cache.close()) })
	return cache
}

func TestValueCacheMatchesModel(t *testing.T) {
	const keyCount, stepCount = 600, 100_000
	cache, model, random := newSmallestValueCache(t), map[string][]byte{}, rand.New(rand.NewPCG(1, 1))
	valueLengths := []int{0, 100, 100, 100, 500, maxRecordBytes}
	drawKey := func() []byte { return fmt.Appendf(nil, "%d", random.IntN(keyCount)) }
	hitCount := 0
	for step := range stepCount {
		key := drawKey()
		switch draw := random.IntN(2000); {
		case draw == 0:
			if span := (Span{Start: key, End: drawKey()}); !span.isEmpty() {
				for stored := range model {
					if stored >= string(span.Start) && stored < string(span.End) {
						delete(model, stored)
					}
				}
				cache.invalidateSpan(span)
			}
		case draw < 50:
			delete(model, string(key))
			cache.update(key, nil, true)
		case draw < 600:
			model[string(key)] = bytes.Repeat([]byte{byte(step)}, valueLengths[random.IntN(len(valueLengths))])
			cache.update(key, model[string(key)], false)
		default:
			expected, isExpected := model[string(key)]
			hitCount++
			actual, found := cache.get(key, func([]byte) ([]byte, bool) { hitCount--; return expected, isExpected })
			require.Equal(t, isExpected, found, "step %d, key %s", step, key)
			require.Equal(t, expected, actual, "step %d, key %s", step, key)
		}
	}
	require.Greater(t, hitCount, stepCount/10)
}

func TestValueCacheDropsValueReplacedDuringRead(t *testing.T) {
	key := []byte("key")
	for name, write := range map[string]func(*valueCache){
		"update":         func(cache *valueCache) { cache.update(key, nil, true) },
		"invalidateSpan": func(cache *valueCache) { cache.invalidateSpan(Span{End: []byte("z")}) },
	} {
		t.Run(name, func(t *testing.T) {
			cache := newSmallestValueCache(t)
			cache.get(key, func([]byte) ([]byte, bool) { write(cache); return []byte("stale"), true })
			actual, found := cache.get(key, func([]byte) ([]byte, bool) { return nil, false })
			require.False(t, found, "get returned %q after a deletion", actual)
		})
	}
}

func TestGetSeesWritesToCachedKey(t *testing.T) {
	key, span := []byte("key"), Span{Start: []byte("k"), End: []byte("l")}
	commitBatch := func(target Engine, write func(Batch)) {
		batch := target.NewBatch()
		write(batch)
		batch.Commit()
	}
	testCases := []struct {
		name     string
		write    func(Engine)
		expected string
	}{
		{"set", func(e Engine) { commitBatch(e, func(b Batch) { b.Set(key, []byte("new")) }) }, "new"},
		{"delete", func(e Engine) { commitBatch(e, func(b Batch) { b.Delete(key) }) }, ""},
		{"range deletion", func(e Engine) { commitBatch(e, func(b Batch) { b.DeleteRange(span) }) }, ""},
		{"ingestion", func(e Engine) { e.NewIngestion([]Span{span}).Commit() }, ""},
		{"batch larger than a memtable", func(e Engine) {
			commitBatch(e, func(b Batch) {
				b.Set([]byte("large"), make([]byte, minMemtableBytes))
				b.Set(key, []byte("new"))
			})
		}, "new"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			target, err := OpenPebble(t.TempDir(), PebbleOptions{})
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, target.Close()) })
			commitBatch(target, func(b Batch) { b.Set(key, []byte("old")) })
			target.Flush()
			target.Get(key)
			testCase.write(target)
			for range 2 {
				actual, _ := target.Get(key)
				require.Equal(t, testCase.expected, string(actual))
				target.Flush()
			}
		})
	}
}
