package server_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/handoffdb/handoffdb/api/gateway"
)

// The incomplete results of the waiters exceed the quota of the connection that they share with the holder.
func TestLockHolderDoesNotWaitForResultQuotaOfItsWaiters(t *testing.T) {
	const waiterCount, waiterStartDuration = 48, 2 * time.Second
	ctx, cluster, _ := startWithLargeValue(t, 1)
	target := gateway.NewGatewayClient(openGatewayConnection(t, cluster.Nodes[0]))
	beginTransaction := func() (token []byte) {
		begun, err := target.Begin(ctx, &gateway.BeginRequest{Key: largeKey, TimeoutMs: uint32(3 * testTimeout.Milliseconds())})
		require.NoError(t, err)
		return begun.Token
	}
	readAndCommit := func(token []byte, lockingRead *gateway.Read) error {
		response, err := target.Execute(ctx, &gateway.ExecuteRequest{Token: token, Reads: []*gateway.Read{{Key: largeKey}, {Key: largeKey}, lockingRead}})
		if err != nil {
			return err
		}
		_, err = target.Commit(ctx, &gateway.CommitRequest{Token: response.Token})
		return checkLargeValue(response.Values[0].Value, err)
	}
	lockingReads := make([]*gateway.Read, waiterCount)
	for index := range lockingReads {
		lockingReads[index] = &gateway.Read{Key: fmt.Appendf(nil, "\xff%d", index), ForUpdate: true}
	}
	holder, err := target.Execute(ctx, &gateway.ExecuteRequest{Token: beginTransaction(), Reads: lockingReads})
	require.NoError(t, err)
	var waiters errgroup.Group
	for _, read := range lockingReads {
		token := beginTransaction()
		waiters.Go(func() error { return readAndCommit(token, read) })
	}
	time.Sleep(waiterStartDuration)
	require.NoError(t, readAndCommit(holder.Token, lockingReads[0]))
	require.NoError(t, waiters.Wait())
}
