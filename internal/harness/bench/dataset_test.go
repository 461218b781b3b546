package bench

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/handoffdb/handoffdb/api"
)

func TestFindBaseKeyStaysInsidePartition(t *testing.T) {
	keys := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, '!', '"', '/', 'a', 0xff}), 0, 3)
	rapid.Check(t, func(t *rapid.T) {
		descriptor := &api.Descriptor{Start: keys.Draw(t, "start")}
		extension := keys.Draw(t, "extension")
		descriptor.End = rapid.SampledFrom([][]byte{extension, slices.Concat(descriptor.Start, extension)}).Draw(t, "end")
		if !api.IsBeforeEnd(descriptor.Start, descriptor.End) {
			t.Skip("empty range")
		}
		base, ok := findBaseKey(descriptor)
		if !ok {
			if key := slices.Concat(descriptor.Start, make([]byte, 10)); descriptor.ContainsKey(key) {
				t.Fatalf("findBaseKey(%v) failed, although the partition contains %q", descriptor, key)
			}
		} else if key := slices.Concat(base, keys.Draw(t, "suffix")); !descriptor.ContainsKey(key) {
			t.Fatalf("findBaseKey(%v) = %q, but key %q is outside the partition", descriptor, base, key)
		}
	})
}
