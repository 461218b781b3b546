package server_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/client"
)

func TestFullDiskLogsMoreDeletesThanItsSize(t *testing.T) {
	const diskBytes, valueBytes, keyBytes, deletesPerCommit = 200 << 20, 100_000, 4000, 16
	cluster := startOnSmallDisk(t, diskBytes)
	ctx, store := connectClient(t, cluster)
	var err error
	for index := 0; err == nil; index++ {
		err = putRandomRows(ctx, store, index, 1, valueBytes)
		time.Sleep(time.Millisecond)
	}
	require.ErrorIs(t, err, client.ErrDiskFull)

	// The keys are absent, so the deletes free no space.
	var deletes []client.Operation
	for index := range deletesPerCommit {
		deletes = append(deletes, client.Delete(fmt.Appendf(nil, "%0*d", keyBytes, index)))
	}
	for range diskBytes / (keyBytes * deletesPerCommit) {
		require.NoError(t, store.Apply(ctx, deletes...))
	}

	require.NoError(t, cluster.Kill(1))
	require.NoError(t, cluster.Restart(1))
	value, _, err := store.Get(ctx, makeRowKey(0))
	require.NoError(t, err)
	require.Len(t, value, valueBytes)
}
