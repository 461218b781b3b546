package storage

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"
)

func TestRowCacheReturnsOnlyCurrentValues(t *testing.T) {
	type ownedKey struct {
		owner uint64
		key   string
	}
	rapid.Check(t, func(t *rapid.T) {
		cache, rows := newRowCache(maxCachedBytes), map[ownedKey][]byte{}
		for step := range 300 {
			row := ownedKey{rapid.Uint64Range(1, 2).Draw(t, "owner"), rapid.StringMatching("[a-c]{0,2}").Draw(t, "key")}
			key := []byte(row.key)
			switch length := rapid.SampledFrom([]int{-1, 0, 100, 100, 300, maxCachedBytes}).Draw(t, "length"); {
			case rapid.Bool().Draw(t, "isRead"):
			case length < 0:
				delete(rows, row)
				cache.update(row.owner, key, bufferedWrite{isDelete: true})
			default:
				rows[row] = bytes.Repeat([]byte{byte(step)}, length)
				cache.update(row.owner, key, bufferedWrite{value: rows[row]})
			}
			expected, exists := rows[row]
			actual, found := cache.get(row.owner, key)
			if exists && !found {
				cache.add(row.owner, key, expected)
				if actual, found = cache.get(row.owner, key); found != (len(expected) < maxCachedBytes) {
					t.Fatalf("found = %t after adding %d bytes for %v", found, len(expected), row)
				}
			}
			if found && (!exists || !bytes.Equal(actual, expected)) {
				t.Fatalf("cached value of %v = %v, expected %v (exists: %t)", row, actual, expected, exists)
			}
		}
	})
}
