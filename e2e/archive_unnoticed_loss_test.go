package e2e

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// No surviving disk has seen the start. See journal/bugs/recovery-silently-ends-archive.md.
func TestKnownIssueRecoveryLosesStartOfArchive(t *testing.T) {
	c, destination := startCluster(t), t.TempDir()
	c.requireSuccess(c.Kill(1))
	c.runArchiveCommand("start", destination)
	c.recoverFromNode1()
	c.requireCommandFailure("cluster has no archive", "backup", "archive", "status", destination)
}

// Once this is fixed, "stop" takes a new base copy, and the archive passes "verify".
func TestKnownIssueNodesMissDamagedContentOfArchive(t *testing.T) {
	c, destination := startCluster(t), t.TempDir()
	c.commitRows(rows{"alice": "1", "zoe": "2"})
	c.runArchiveCommand("start", destination)
	require.NoError(t, os.Truncate(listFiles(t, destination, "*/base/0/*")[0], 8))
	c.waitUntilArchived(time.Now())
	require.False(t, c.runArchiveCommand("stop", destination).RestorableTime.IsZero())
	c.requireCommandFailure("damaged", "backup", "verify", destination)
}
