package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

// No surviving disk has seen the start. See journal/bugs/recovery-silently-ends-archive.md.
func TestKnownIssueRecoveryLosesStartOfArchive(t *testing.T) {
	c, destination := startCluster(t), t.TempDir()
	c.requireSuccess(c.Kill(1))
	c.runArchiveCommand("start", destination)
	c.recoverFromNode1()
	c.requireCommandFailure("cluster has no archive", "backup", "archive", "status", destination)
}

// The alert HandoffDBArchiveIsLost compares the metric with its earlier values.
func TestGenerationMetricOutlastsStopButNotLossOfStart(t *testing.T) {
	c, destination := startCluster(t), t.TempDir()
	waitForGeneration := func(expected int64) {
		line := fmt.Sprintf("\nhandoffdb_archive_generation %v\n", float64(expected))
		c.waitUntil("the metrics have "+line, func() bool {
			_, page := c.fetchPage(c.locatePartition(api.MetadataPartitionID).LeaderId, "/metrics")
			return strings.Contains(page, line) && !strings.Contains(page, "\nhandoffdb_archive_lag_seconds ")
		})
	}
	c.requireSuccess(c.Kill(1))
	c.runArchiveCommand("start", destination)
	c.runArchiveCommand("stop", destination)
	generationID, err := strconv.ParseInt(filepath.Base(listFiles(t, destination, "[0-9]*")[0]), 10, 64)
	c.requireSuccess(err)
	waitForGeneration(generationID)
	c.recoverFromNode1()
	waitForGeneration(0)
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
