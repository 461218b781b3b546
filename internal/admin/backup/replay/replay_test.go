package replay

import (
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/changes"
)

func TestMergedRowsEqualSequentialChanges(t *testing.T) {
	directory := t.TempDir()
	keys, values := rapid.SampledFrom([]string{"a", "b", "b\x00", "c", "d", "\xff\xff"}), rapid.SampledFrom([]string{"0", "-7", "5 EUR"})
	rapid.Check(t, func(t *rapid.T) {
		base := rapid.MapOf(keys, values).Draw(t, "base")
		expected := maps.Clone(base)
		table, err := NewTable(directory)
		require.NoError(t, err)
		defer func() { require.NoError(t, table.Close()) }()
		for range rapid.IntRange(0, 30).Draw(t, "changeCount") {
			key := keys.Draw(t, "key")
			change := &changes.Change{Key: []byte(key), Kind: rapid.SampledFrom([]changes.Kind{
				changes.KindAdd, changes.KindAdd, changes.KindAdd, changes.KindPut, changes.KindDelete,
			}).Draw(t, "kind")}
			switch change.Kind {
			case changes.KindAdd:
				change.Delta = rapid.SampledFrom([]int64{0, 1, -3, math.MaxInt64}).Draw(t, "delta")
				expected[key] = string(api.AddToInteger([]byte(expected[key]), change.Delta))
			case changes.KindPut:
				expected[key] = values.Draw(t, "value")
				change.Value = []byte(expected[key])
			case changes.KindDelete:
				delete(expected, key)
			}
			require.NoError(t, table.AddChange(change))
			if rapid.IntRange(0, 15).Draw(t, "compaction") == 15 {
				require.NoError(t, table.Flush())
				require.NoError(t, table.store.Compact(t.Context(), []byte{0}, endOfKeys, false))
			}
		}
		require.NoError(t, table.Flush())

		actual, lastKey := map[string]string{}, ""
		for _, bounds := range []*api.Descriptor{{End: []byte("c")}, {Start: []byte("c")}} {
			readBase := func(visit VisitFunc) error {
				for _, key := range slices.Sorted(maps.Keys(base)) {
					if bounds.ContainsKey([]byte(key)) {
						require.NoError(t, visit([]byte(key), []byte(base[key])))
					}
				}
				return nil
			}
			require.NoError(t, table.MergeRows(bounds.Start, bounds.End, readBase, func(key, value []byte) error {
				require.Greater(t, string(key), lastKey)
				actual[string(key)], lastKey = string(value), string(key)
				return nil
			}))
		}
		require.Equal(t, expected, actual)
	})
}
