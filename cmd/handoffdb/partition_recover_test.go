package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin/unsaferecovery"
)

func TestFailedRecoveryAsksForLostDisksOnlyBeforeUnsafeRecovery(t *testing.T) {
	plan := &unsaferecovery.Plan{Partitions: []*unsaferecovery.PartitionRecovery{{Partition: &api.Descriptor{Id: 1}, LostVoters: []uint64{2, 3}, SourceID: 1}}}
	for _, mayHaveResumed := range []bool{false, true} {
		var output strings.Builder
		recoveryReport{Partitions: []recoveredPartition{{ID: 1}}, plan: plan, mayHaveResumed: mayHaveResumed}.print(&output)
		require.Equal(t, !mayHaveResumed, strings.Contains(output.String(), "Put the lost disks back"), output.String())
		require.Equal(t, mayHaveResumed, strings.Contains(output.String(), "Never start the lost disks"), output.String())
	}
}

func TestReportClaimsAllCommitsOnlyForConfirmedDisks(t *testing.T) {
	for expected, recovery := range map[string]*unsaferecovery.PartitionRecovery{
		"all kept": {},
		"kept, unless a disk of nodes 2,3 is old": {UnconfirmedVoters: []uint64{2, 3}},
		"may be lost with nodes 1,2":              {LostVoters: []uint64{1, 2}},
	} {
		require.Equal(t, expected, describeCommits(recovery))
	}
}
