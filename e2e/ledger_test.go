package e2e

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

// startLedgerCluster returns a cluster with several pages of entries on each of three partitions, and their keys in descending order.
func startLedgerCluster(t *testing.T) (c *testCluster, entries rows, descendingKeys []string) {
	c, entries = startCluster(t), rows{strings.Repeat("\xff", api.MaxKeyBytes): "last", "\x00": "first"}
	for index := range 15_000 {
		entries[fmt.Sprintf("ledger/%05d", index)] = fmt.Sprint(index)
	}
	c.commitRows(entries)
	c.splitAt("ledger/05000")
	c.splitAt("ledger/14990\x00")
	descendingKeys = slices.Sorted(maps.Keys(entries))
	slices.Reverse(descendingKeys)
	return c, entries, descendingKeys
}

func listScannedKeys(t *testing.T, scan iter.Seq2[client.Row, error]) (keys []string) {
	for row, err := range scan {
		require.NoError(t, err)
		keys = append(keys, string(row.Key))
	}
	return keys
}

func TestReverseScanReturnsLastRowsAcrossPartitions(t *testing.T) {
	c, _, expected := startLedgerCluster(t)
	require.Equal(t, expected, listScannedKeys(t, c.store.ScanReverse(c.ctx, nil, nil, 0)))
	for _, limit := range []int{1, 10, 20, 5000, 12_000, len(expected)} {
		require.Equal(t, expected[:limit], listScannedKeys(t, c.store.ScanReverse(c.ctx, nil, nil, uint64(limit))))
	}
	require.Equal(t, "ledger/04999\t4999\nledger/04998\t4998\n", c.runCommand("scan", "ledger/", "ledger/05000", "--reverse", "--limit", "2", "--output", "text"))

	txn := c.store.Begin()
	defer txn.Rollback()
	require.NoError(t, txn.Delete(c.ctx, []byte(expected[0])))
	require.NoError(t, txn.Put(c.ctx, []byte("zoe"), nil))
	require.Equal(t, append([]string{"zoe"}, expected[1:]...), listScannedKeys(t, txn.ScanReverse(c.ctx, nil, nil)))
}

func TestRangeDeleteIsAtomicAndKeepsSnapshots(t *testing.T) {
	c, entries, keys := startLedgerCluster(t)
	snapshot, err := c.store.OpenSnapshot(c.ctx, nil, nil)
	require.NoError(t, err)
	defer snapshot.Close()

	txn := c.store.Begin()
	require.NoError(t, txn.Put(c.ctx, []byte("ledger/earlier"), nil))
	require.NoError(t, txn.DeleteRange(c.ctx, nil, nil))
	require.NoError(t, txn.Put(c.ctx, []byte("ledger/later"), nil))
	require.Equal(t, []string{"ledger/later"}, listScannedKeys(t, txn.Scan(c.ctx, nil, nil)))
	txn.Rollback()
	c.requireRows(entries)

	c.runCommand("delete-range", "ledger/00001", "ledger/14999")
	maps.DeleteFunc(entries, func(key, _ string) bool { return "ledger/00001" <= key && key < "ledger/14999" })
	require.Len(t, entries, 4)
	c.requireRows(entries)
	require.Equal(t, keys, listScannedKeys(t, snapshot.ScanReverse(c.ctx, nil, nil)))
}

func TestConditionErrorTellsDuplicateFromDeclinedPayment(t *testing.T) {
	c := startCluster(t)
	balance, paid, unpaid, remote := []byte("alice/balance"), []byte("alice/ledger/1"), []byte("alice/ledger/2"), []byte("zoe/ledger/2")
	c.commitRows(rows{string(balance): "10", string(paid): ""})
	// The larger commit is executed in steps.
	for _, paddingCount := range []int{0, 5000} {
		pay := func(entry []byte) *client.ConditionError {
			operations := []client.Operation{client.AddWithFloor(balance, -30, 0), client.Insert(entry, nil)}
			for index := range paddingCount {
				operations = append(operations, client.Put(fmt.Appendf(nil, "alice/note/%d", index), nil))
			}
			failed, isFailed := errors.AsType[*client.ConditionError](c.store.Apply(c.ctx, operations...))
			require.True(t, isFailed)
			return failed
		}
		require.Equal(t, &client.ConditionError{Key: paid, OtherFailedKeys: [][]byte{balance}}, pay(paid))
		require.Equal(t, &client.ConditionError{Key: balance, PassedKeys: [][]byte{unpaid}}, pay(unpaid))
		require.Equal(t, &client.ConditionError{Key: balance}, pay(remote))
	}

	var requirements []client.Operation
	for index := range 1000 {
		requirements = append(requirements, client.RequirePresent(fmt.Appendf(nil, "alice/absent/%d", index)))
	}
	failed, _ := errors.AsType[*client.ConditionError](c.store.Apply(c.ctx, append(requirements, client.RequirePresent(paid))...))
	require.Greater(t, len(failed.OtherFailedKeys), 50)
	require.Less(t, len(failed.OtherFailedKeys), 128)
	require.Empty(t, failed.PassedKeys)
	c.requireRows(rows{string(balance): "10", string(paid): ""})
}
