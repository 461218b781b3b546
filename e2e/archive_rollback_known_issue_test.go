package e2e

import "testing"

// Expected to fail: the restore must lack the lost row, as in TestArchiveHasOneHistoryAfterRollbackOfOnePartition.
func TestKnownIssueArchiveMixesHistoriesBeforeFormatVersion5(t *testing.T) {
	t.Parallel()
	// On a busy machine, a new coordinator could compare the destination with the cluster by chance.
	const maxAttemptCount = 3
	for range maxAttemptCount {
		prefix, actual := restoreAfterPartialRollback(t, rollbackHooks{}, "--max-format-version=4")
		if actual[prefix+"/lost"] == "" && actual["~"+prefix+"/lost"] != "" && actual["~"+prefix+"/later"] != "" {
			return
		}
	}
	t.Errorf("none of %d restores has rows of both histories, expected the known issue; once it is fixed, remove it from README.md", maxAttemptCount)
}
