package lock

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/handoffdb/handoffdb/api"
)

func TestCoversExtendOnlyToTheirBoundariesBeforeTheyMerge(t *testing.T) {
	table, owner, suffix := NewTable[int](), &Owner[int]{}, strings.Repeat("x", 100)
	for _, key := range []string{"b1", "b2", "d1", "d2"} {
		require.True(t, table.Acquire(owner, Lock{Key: []byte(key + suffix), Mode: Shared}))
	}
	boundaries := [][]byte{[]byte("b"), []byte("c"), []byte("d"), []byte("e")}
	for maxBytes, expected := range map[int][]string{1000: {"b1-b2", "d1-d2"}, 300: {"b0-c", "d-e"}, 100: {"b1-d2"}} {
		var actual []string
		for _, cover := range owner.ListBoundedCovers(Shared, boundaries, &api.Descriptor{Start: []byte("b0")}, maxBytes) {
			actual = append(actual, fmt.Sprintf("%.2s-%.2s", cover.Key, cover.End))
		}
		require.Equal(t, expected, actual, "covers within %d bytes", maxBytes)
	}
}

func TestEscalationKeepsAllLocksWithAnyBoundaries(t *testing.T) {
	keys := rapid.SliceOfN(rapid.SliceOfN(rapid.ByteRange('a', 'd'), 0, 3), 0, 8)
	rapid.Check(t, func(t *rapid.T) {
		table, owner := NewTable[int](), &Owner[int]{}
		lockedKeys := slices.DeleteFunc(keys.Draw(t, "keys"), func(key []byte) bool { return len(key) == 0 })
		for _, key := range lockedKeys {
			require.True(t, table.Acquire(owner, Lock{Key: key, Mode: Shared}))
		}
		covers := owner.ListBoundedCovers(Shared, keys.Draw(t, "boundaries"), &api.Descriptor{}, rapid.IntRange(0, 400).Draw(t, "maxBytes"))
		require.True(t, table.Escalate(owner, Shared, covers))
		for _, key := range lockedKeys {
			require.Equal(t, Shared, table.GetMode(owner, key), "the mode of key %q under %q", key, covers)
		}
	})
}
