package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
)

func TestFailedRecoveryAsksForLostDisksOnlyBeforeResumption(t *testing.T) {
	plan := &admin.RecoveryPlan{Partitions: []*admin.PartitionRecovery{{Partition: &api.Descriptor{Id: 1}, LostVoters: []uint64{2, 3}, SourceID: 1}}}
	for _, mayHaveResumed := range []bool{false, true} {
		var output strings.Builder
		recoveryReport{Partitions: []recoveredPartition{{ID: 1}}, plan: plan, mayHaveResumed: mayHaveResumed}.print(&output)
		require.Equal(t, !mayHaveResumed, strings.Contains(output.String(), "Put the lost disks back"), output.String())
		require.Equal(t, mayHaveResumed, strings.Contains(output.String(), "Never start the lost disks"), output.String())
	}
}
