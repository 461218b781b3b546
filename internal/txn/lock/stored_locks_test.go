package lock

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReleaseLeavesTestOfStoredLocksToWokenWaiters(t *testing.T) {
	table, holder, spiller, testCount := NewTable[int](), &Owner[int]{}, &Owner[int]{}, 0
	require.True(t, table.Acquire(holder, Lock{Key: []byte("a"), End: []byte("b"), IsRange: true, Mode: Exclusive}))
	table.SetExternal(spiller, func(Lock) bool {
		testCount++
		return true
	})
	scan := Lock{Key: []byte("a"), IsRange: true, Mode: Shared}
	for index := range 100 {
		require.False(t, table.Acquire(&Owner[int]{Priority: int64(1 + index)}, scan))
	}
	table.ReleaseAll(holder)
	require.Zero(t, testCount)
	for woken := table.PopWoken(); woken != nil; woken = table.PopWoken() {
		require.False(t, table.Acquire(woken, scan))
	}
	require.Len(t, spiller.ListDependents(), 100)
}
