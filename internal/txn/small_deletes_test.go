package txn

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// Expected to fail: an exhausted disk must bound the sum of the records that are not large themselves.
func TestKnownIssueSmallRecordsOfDeletesHaveNoBound(t *testing.T) {
	const transactionCount = 128
	f := newFixture(t)
	f.replica.Replica, f.resources.Settings.SpillBytes = exhaustedReplica{f}, 256<<10
	for index := range transactionCount {
		call := f.begin().sendCommit([]uint64{1, 2}, newDeletes(fmt.Sprint(index, "/"), 128<<10))
		require.Equal(t, prepared, call.Response.GetOutcome().GetState(),
			"transaction %d: expected the known issue; once it is fixed, require the bound, and remove it from README.md", index)
	}
}
