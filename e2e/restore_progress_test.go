package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/admin/backup"
)

// On a slow link the read-back takes as long as the writes, and must not show as a stall.
func TestProgressOfRestoreCountsReadBack(t *testing.T) {
	c := startCluster(t)
	c.commitRows(generateRows("doc/", 2<<20))
	options := backup.Options{Directory: c.createBackup(), Parallelism: 1, Progress: &backup.Progress{}}
	_, err := backup.Restore(c.ctx, startOtherCluster(t).admin, false, options)
	require.NoError(t, err)
	require.Regexp(t, `, 2\.\d MB read back`, options.Progress.String())
}
