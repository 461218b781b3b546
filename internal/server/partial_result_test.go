package server_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api/gateway"
)

// Each Execute has collected 3 MiB when it waits for a lock on another partition.
func TestIncompleteResultsOfGatewayTakeBoundedMemory(t *testing.T) {
	const callCount, lockDuration = 300, 5 * time.Second
	ctx, cluster, store := startWithLargeValue(t, 1)
	target := gateway.NewGatewayClient(openGatewayConnection(t, cluster.Nodes[0]))
	lockedKeys, holder := make([][]byte, callCount), store.Begin()
	for index := range lockedKeys {
		lockedKeys[index] = fmt.Appendf(nil, "\xff%d", index)
	}
	_, err := holder.GetManyForUpdate(ctx, lockedKeys...)
	require.NoError(t, err)
	defer time.AfterFunc(lockDuration, holder.Rollback).Stop()
	runConcurrently(t, callCount, func(index int) error {
		begun, err := target.Begin(ctx, &gateway.BeginRequest{Key: largeKey, TimeoutMs: uint32(3 * testTimeout.Milliseconds())})
		if err != nil {
			return err
		}
		reads := []*gateway.Read{{Key: largeKey}, {Key: largeKey}, {Key: largeKey}, {Key: lockedKeys[index]}}
		response, err := target.Execute(ctx, &gateway.ExecuteRequest{Token: begun.Token, Reads: reads})
		if err != nil {
			return err
		}
		if _, err := target.Commit(ctx, &gateway.CommitRequest{Token: response.Token}); err != nil {
			return err
		}
		return checkLargeValue(response.Values[2].Value, nil)
	})
	requireMaxPeakMemory(t, cluster.Nodes[0], 700)
}
