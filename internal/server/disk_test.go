package server_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

const smallDiskBytes = 768 << 20

// startOnSmallDisk returns a cluster of one node, whose data directory is a file system of diskBytes.
func startOnSmallDisk(t *testing.T, diskBytes int) *localcluster.Cluster {
	cluster := startCluster(t, localcluster.Options{NodeCount: 1})
	require.NoError(t, cluster.Stop())
	directory, saved := cluster.Nodes[0].DataDirectory, filepath.Join(t.TempDir(), "saved")
	require.NoError(t, os.CopyFS(saved, os.DirFS(directory)))
	if output, err := exec.Command("mount", "-t", "tmpfs", "-o", fmt.Sprint("size=", diskBytes), "tmpfs", directory).CombinedOutput(); err != nil {
		t.Skipf("cannot mount a tmpfs: %v: %s", err, output)
	}
	t.Cleanup(func() {
		require.NoError(t, cluster.Stop())
		require.NoError(t, syscall.Unmount(directory, 0))
	})
	require.NoError(t, os.CopyFS(directory, os.DirFS(saved)))
	require.NoError(t, cluster.Restart(1))
	return cluster
}

func getUsedBytes(t *testing.T, cluster *localcluster.Cluster) uint64 {
	usage, err := vfs.Default.GetDiskUsage(cluster.Nodes[0].DataDirectory)
	require.NoError(t, err)
	return usage.UsedBytes
}

func makeRowKey(index int) []byte { return fmt.Appendf(nil, "%03d/%d", index%997, index) }

// putRandomRows writes rowCount incompressible rows from firstIndex in one transaction.
func putRandomRows(ctx context.Context, store *client.Client, firstIndex, rowCount, valueBytes int) error {
	var operations []client.Operation
	for index := range rowCount {
		value := make([]byte, valueBytes)
		_, _ = rand.Read(value) // never fails
		operations = append(operations, client.Put(makeRowKey(firstIndex+index), value))
	}
	return store.Apply(ctx, operations...)
}

func TestDeletesEmptyFullDiskAfterRestart(t *testing.T) {
	// The engine stores values of 2 KiB or more in separate files.
	for _, valueBytes := range []int{1 << 10, 64 << 10} {
		t.Run(fmt.Sprint(valueBytes), func(t *testing.T) {
			t.Parallel()
			cluster := startOnSmallDisk(t, smallDiskBytes)
			ctx, store := connectClient(t, cluster)
			batchRowCount, rowCount := 1<<20/valueBytes, 0
			listCluster := func(subject string) string {
				output, err := exec.Command(cluster.Nodes[0].Arguments[0], subject, "list", "--endpoints", cluster.Nodes[0].Address).CombinedOutput()
				require.NoError(t, err, "%s", output)
				return string(output)
			}
			// A compaction can fill the disk for seconds, so the listings are taken between two refusals.
			var nodeList, partitionList string
			for refusalCount := 0; refusalCount < 4; {
				if refusalCount == 3 {
					nodeList, partitionList = listCluster("node"), listCluster("partition")
				}
				if err := putRandomRows(ctx, store, rowCount, batchRowCount, valueBytes); err == nil {
					rowCount, refusalCount = rowCount+batchRowCount, 0
				} else {
					require.ErrorContains(t, err, "disk is full")
					refusalCount++
					time.Sleep(time.Second)
				}
			}
			require.Contains(t, nodeList, "disk is full")
			require.Regexp(t, "unwritable +accepts only reads and deletes: node 1", partitionList)

			require.NoError(t, cluster.Restart(1))
			fullBytes := getUsedBytes(t, cluster)
			// Every fourth row remains, so that no file becomes obsolete as a whole.
			for first := 0; first < rowCount; first += batchRowCount {
				var deletes []client.Operation
				for index := first; index < first+batchRowCount; index++ {
					if index%4 != 0 {
						deletes = append(deletes, client.Delete(makeRowKey(index)))
					}
				}
				require.NoError(t, store.Apply(ctx, deletes...))
			}
			// No further write prompts the compactions. They may stop once half of the disk is free.
			for getUsedBytes(t, cluster) > max(fullBytes-uint64(rowCount*valueBytes/3), smallDiskBytes/2) {
				require.NoError(t, ctx.Err(), "the disk held %d bytes before the deletes, and holds %d", fullBytes, getUsedBytes(t, cluster))
				time.Sleep(100 * time.Millisecond)
			}
			for first := rowCount; first < rowCount*5/4; first += batchRowCount {
				for putRandomRows(ctx, store, first, batchRowCount, valueBytes) != nil {
					require.NoError(t, ctx.Err(), "only %d of %d rows were written again", first-rowCount, rowCount/4)
					time.Sleep(100 * time.Millisecond)
				}
			}
			value, _, err := store.Get(ctx, makeRowKey(0))
			require.NoError(t, err)
			require.Len(t, value, valueBytes)
		})
	}
}

func TestNodeStartsOnDiskThatAnotherProgramHasFilled(t *testing.T) {
	cluster := startOnSmallDisk(t, smallDiskBytes)
	ctx, store := connectClient(t, cluster)
	require.NoError(t, putRandomRows(ctx, store, 0, 2, 1<<20))
	require.NoError(t, cluster.Kill(1))
	foreign, err := os.Create(filepath.Join(cluster.Nodes[0].DataDirectory, "foreign"))
	require.NoError(t, err)
	defer foreign.Close()
	_, err = io.Copy(foreign, rand.Reader)
	require.ErrorIs(t, err, syscall.ENOSPC)

	require.NoError(t, cluster.Restart(1))
	_, found, err := store.Get(ctx, makeRowKey(1))
	require.NoError(t, err)
	require.True(t, found)
	require.NoError(t, store.Delete(ctx, makeRowKey(0)))
	require.ErrorContains(t, store.Put(ctx, makeRowKey(0), nil), "disk is full")
	require.NoError(t, foreign.Truncate(0))
	waitForLog(t, cluster, 1, "disk has space again")
	require.NoError(t, store.Put(ctx, makeRowKey(0), nil))
}

func TestNodeReservesSpaceForMemtablesThatWaitForAFlush(t *testing.T) {
	const expectedBytes, valueBytes = 64 << 20, 64 << 10
	cluster := startCluster(t, localcluster.Options{NodeCount: 1})
	require.NoError(t, cluster.Stop())
	// The engine gets a file system of its own that no memtable fits in, so the log runs ahead of it.
	directory, saved := filepath.Join(cluster.Nodes[0].DataDirectory, "state"), filepath.Join(t.TempDir(), "saved")
	require.NoError(t, os.CopyFS(saved, os.DirFS(directory)))
	if output, err := exec.Command("mount", "-t", "tmpfs", "-o", "size=16M", "tmpfs", directory).CombinedOutput(); err != nil {
		t.Skipf("cannot mount a tmpfs: %v: %s", err, output)
	}
	t.Cleanup(func() {
		require.NoError(t, cluster.Kill(1))
		require.NoError(t, syscall.Unmount(directory, 0))
	})
	require.NoError(t, os.CopyFS(directory, os.DirFS(saved)))
	require.NoError(t, cluster.Restart(1))
	ctx, store := connectClient(t, cluster)
	for rowCount := 0; ; rowCount++ {
		if info, err := os.Stat(filepath.Join(cluster.Nodes[0].DataDirectory, "reserve-backlog")); err == nil && info.Size() >= expectedBytes {
			return
		}
		require.Less(t, rowCount*valueBytes, 5*expectedBytes, "the backlog file has not reached %d bytes", expectedBytes)
		require.NoError(t, putRandomRows(ctx, store, rowCount, 1, valueBytes))
	}
}
