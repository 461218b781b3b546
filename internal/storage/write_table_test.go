package storage

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestWriteTableKeepsLastWriteOfEachKey(t *testing.T) {
	type write struct {
		value    string
		isDelete bool
	}
	rapid.Check(t, func(t *rapid.T) {
		var table writeTable
		keys := rapid.StringMatching("(account/)?[\\x00a]{1,7}")
		for range 3 {
			expected := map[string]write{}
			for _, key := range rapid.SliceOfN(keys, 0, 200).Draw(t, "keys") {
				_, isExpected := expected[key]
				found := table.findWrite([]byte(key))
				if require.Equal(t, isExpected, found != nil, "key %q", key); isExpected {
					require.Equal(t, expected[key], write{string(table.getValue(*found)), found.isDelete})
				}
				expected[key] = write{rapid.String().Draw(t, "value"), rapid.Bool().Draw(t, "isDelete")}
				table.addWrite([]byte(key), []byte(expected[key].value), expected[key].isDelete)
			}
			var drainedKeys []string
			for drained := range table.drainWrites() {
				key := string(table.getKey(drained))
				require.Equal(t, expected[key], write{string(table.getValue(drained)), drained.isDelete})
				drainedKeys = append(drainedKeys, key)
			}
			require.Equal(t, slices.Sorted(maps.Keys(expected)), drainedKeys)
		}
	})
}
