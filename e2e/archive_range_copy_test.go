package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/client"
)

func TestRepeatedRangeCopyGetsNoRowsOfKilledCommand(t *testing.T) {
	c, destination := startCluster(t), t.TempDir()
	c.commitRows(rows{"alice": "1", "zoe": "2"})
	c.runArchiveCommand("start", destination)
	// This lock delays the task of the first shard beyond the end of its command.
	holder := c.store.Begin()
	_, _, err := holder.GetForUpdate(c.ctx, []byte("~alice"))
	c.requireSuccess(err)
	arguments := []string{"backup", "restore", destination, "--start", "a", "--end", "~", "--to-prefix", "~"}
	command := c.newCommand(arguments...)
	require.NoError(t, command.Start())
	c.waitUntil("the second shard is copied", func() bool { return c.scanAll()["~zoe"] != "" })
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())

	c.requireSuccess(c.store.Apply(c.ctx, client.Delete([]byte("alice"))))
	c.waitUntilArchived(time.Now())
	c.runCommand(arguments...)
	c.requireSuccess(holder.Commit(c.ctx))
	// A surviving task writes as soon as the lock is free.
	time.Sleep(time.Second)
	c.requireRows(rows{"zoe": "2", "~zoe": "2"})
}
