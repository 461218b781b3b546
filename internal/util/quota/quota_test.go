package quota

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFullAccountDoesNotDelayOthers(t *testing.T) {
	pool := NewPool(100, 10)
	stuck, other := pool.NewAccount(), pool.NewAccount()
	require.True(t, stuck.TryReserve(25))
	isGranted := false
	require.False(t, stuck.Reserve(1, func() { isGranted = true }))
	require.True(t, other.TryReserve(5))
	other.Release(5)
	require.False(t, isGranted)
	stuck.Release(25)
	require.True(t, isGranted)
}

func TestWaitingAccountsTakeTurns(t *testing.T) {
	pool := NewPool(1, 1)
	accounts := map[string]*Account{"a": pool.NewAccount(), "b": pool.NewAccount()}
	accounts["a"].Charge(1)
	order := []string{"a"}
	for _, name := range []string{"a", "a", "a", "b", "b"} {
		require.False(t, accounts[name].Reserve(1, func() { order = append(order, name) }))
	}
	for index := range 6 {
		require.Len(t, order, index+1)
		accounts[order[index]].Release(1)
	}
	require.Equal(t, []string{"a", "a", "b", "a", "b", "a"}, order)
	require.False(t, pool.IsFull())
}

func TestCancelledWaitHoldsNoBytes(t *testing.T) {
	account := NewPool(1, 1).NewAccount()
	account.Charge(1)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, account.Wait(ctx, 1), context.Canceled)
	account.Release(1)
	require.NoError(t, account.Wait(t.Context(), 1))
}
