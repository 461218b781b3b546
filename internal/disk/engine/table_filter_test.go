package engine

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestTableFilterAgreesWithPebble(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keyLists := rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 1, 20), 1, 500)
		// Few bits per key make false positives frequent.
		policy := bloom.FilterPolicy(rapid.SampledFrom([]int{2, bloomBitsPerKey}).Draw(t, "bitsPerKey"))
		writer, storedKeys := policy.NewWriter(pebble.TableFilter), keyLists.Draw(t, "storedKeys")
		for _, key := range storedKeys {
			writer.AddKey(key)
		}
		data := writer.Finish(nil)
		filter, err := parseTableFilter(data)
		require.NoError(t, err)
		for _, key := range append(storedKeys, keyLists.Draw(t, "otherKeys")...) {
			hash := hashFilterKey(key)
			require.Equal(t, policy.MayContain(pebble.TableFilter, data, key), filter.mayContain(filter.selectLine(hash), hash), "key %x", key)
		}
		_, err = parseTableFilter(data[1:])
		require.ErrorContains(t, err, "filter has")
	})
}
