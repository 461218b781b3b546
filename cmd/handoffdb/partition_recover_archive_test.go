package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/admin/unsaferecovery"
)

func TestReportAsksToRestartArchiveAfterLossOfMetadata(t *testing.T) {
	for _, partition := range []recoveredPartition{{IsMetadata: true, HasLoss: true}, {IsMetadata: true}, {HasLoss: true}} {
		var output strings.Builder
		recoveryReport{Partitions: []recoveredPartition{partition}, plan: &unsaferecovery.Plan{}}.print(&output)
		require.Equal(t, partition.IsMetadata && partition.HasLoss, strings.Contains(output.String(), "backup archive start"), output.String())
	}
}
