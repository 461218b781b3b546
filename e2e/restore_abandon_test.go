package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

func TestAbandonReportsFencesOfUnknownRestore(t *testing.T) {
	target, directory := startRestoreTarget(t)
	target.interruptRestore(directory)
	target.rollBackRestoreRecord(&api.RestoreRecord{})
	target.requireRestoreState("unknown")
	require.Contains(t, target.runCommand("backup", "abandon"), "Lifted the fences")
}
