package e2e

import (
	"bytes"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

func TestPausedNodeRestoresNoRowAfterRangeCopyHasReturned(t *testing.T) {
	c, destination := startCluster(t), t.TempDir()
	c.commitRows(rows{"alice": "1", "zoe": "2"})
	c.runArchiveCommand("start", destination)
	c.runArchiveCommand("stop", destination)
	c.requireSuccess(c.store.Apply(c.ctx, client.Delete([]byte("alice")), client.Delete([]byte("zoe"))))

	// A pipe in place of a piece blocks node 2, which gets the second shard, first in the check and then in the write.
	path := listFiles(t, destination, "*/base/1/*")[0]
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.Rename(path, path+".intact"))
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	command := c.newCommand("backup", "restore", destination, "--to-prefix", "")
	require.NoError(t, command.Start())
	c.writeAndClose(c.openPipe(path), content)
	c.waitUntil("the first shard is copied", func() bool { return c.scanAll()["alice"] != "" })
	pipe := c.openPipe(path)
	c.pauseNodes(2)
	require.NoError(t, os.Rename(path+".intact", path))
	require.NoError(t, command.Wait())

	c.requireRows(rows{"alice": "1", "zoe": "2"})
	c.requireSuccess(c.store.Delete(c.ctx, []byte("zoe")))
	c.writeAndClose(pipe, content)
	c.requireSuccess(c.Resume(2))
	// An unfenced task writes as soon as its node has found the leader.
	time.Sleep(2 * time.Second)
	c.requireRows(rows{"alice": "1"})
}

func TestRangeCopyWaitsForCommitOfEarlierCopy(t *testing.T) {
	c := startCluster(t)
	c.commitRows(rows{"alice": "1"})
	earlier := c.createBackup()
	c.requireSuccess(c.store.Delete(c.ctx, []byte("alice")))
	later := c.createBackup()
	// This lock keeps the commit of the first command in flight. No node can cancel it.
	holder := c.store.Begin()
	_, _, err := holder.GetForUpdate(c.ctx, []byte("balice"))
	c.requireSuccess(err)
	first := c.newCommand("backup", "restore", earlier, "--start", "a", "--end", "b", "--to-prefix", "b")
	require.NoError(t, first.Start())
	c.requireWaiter(holder.ID(), nil)

	second, result := c.newCommand("backup", "restore", later, "--start", "a", "--end", "b", "--to-prefix", "b"), make(chan error, 1)
	var output bytes.Buffer
	second.Stderr = &output
	go func() { result <- second.Run() }()
	c.waitUntil("the second command waits", func() bool {
		require.Empty(t, result, "the second command has returned while a commit of the first was in flight")
		return slices.ContainsFunc(c.listTransactions(), func(info *api.TransactionInfo) bool { return bytes.HasSuffix(info.AwaitedKey, []byte("range-copy")) })
	})
	c.requireSuccess(holder.Commit(c.ctx))
	require.Error(t, <-result)
	require.Contains(t, output.String(), `key "balice" exists`)
	_ = first.Wait() // It succeeds unless a retry meets the fence.
}

func TestRangeCopyIgnoresOpenScansOutsideItsRange(t *testing.T) {
	c := startCluster(t)
	c.commitRows(rows{"alice": "1", "zoe": "2"})
	directory, reader := c.createBackup(), c.store.Begin()
	for _, bounds := range [][2]string{{"", "ca"}, {"cb", ""}} {
		for _, err := range reader.Scan(c.ctx, []byte(bounds[0]), []byte(bounds[1])) {
			c.requireSuccess(err)
		}
	}
	command, result := c.newCommand("backup", "restore", directory, "--start", "a", "--end", "b", "--to-prefix", "c"), make(chan error, 1)
	go func() { result <- command.Run() }()
	c.waitUntil("the command has returned", func() bool {
		for _, info := range c.listTransactions() {
			require.Empty(t, info.AwaitedKey, "key that a transaction waits for")
		}
		return len(result) > 0
	})
	require.NoError(t, <-result)
	c.requireSuccess(reader.Commit(c.ctx))
	c.requireRows(rows{"alice": "1", "calice": "1", "zoe": "2"})
}
