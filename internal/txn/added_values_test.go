package txn

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

func TestRepeatedAddsCountAndCopyTheirValueOnce(t *testing.T) {
	suffix := " " + strings.Repeat("x", 1<<19)
	// The larger commit is evaluated in steps. Each Add changes the number of digits.
	for _, pairCount := range []int{20, 2000} {
		f := newFixture(t)
		f.requireState(f.begin().commit(newPut("fees", "5"+suffix), newPut("other", "1 old")), committed)
		adds := []*api.Mutation{newAdd("other", 1), newAdd("other", 1), newPut("other", "7 new"), newAdd("other", 3)}
		for range pairCount {
			adds = append(adds, newAdd("fees", -100_000), newAdd("fees", 100_000))
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		f.requireState(f.waitForResponse(f.begin().submitCommit([]uint64{1}, append(adds, newAdd("fees", 7))...)), committed)
		runtime.ReadMemStats(&after)
		f.requireValue("fees", "12"+suffix)
		f.requireValue("other", "10 new")
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(200*len(suffix)), "allocated bytes")
	}
}
