#!/usr/bin/env bash
# Runs the nodes, the gateway, the client and the commands under the race detector. Needs a C compiler.
set -euo pipefail
cd "$(dirname "$0")/.."

# Tests kill their nodes, so a report must reach a file and not only an exit status.
report_directory=$(mktemp -d)
export GOFLAGS="${GOFLAGS:-} -race" GORACE=log_path=$report_directory/race
print_reports() {
	local exit_status=$? report
	for report in "$report_directory"/race.*; do
		[ ! -e "$report" ] || { cat "$report" && exit_status=1; }
	done
	rm -rf "$report_directory"
	exit "$exit_status"
}
trap print_reports EXIT

tests=(
	ArchiveInS3 ArchiveKeepsCommitsThatUnsafeRecoveryLoses ArchiveReportsFailedUploadsAndCatchesUp ArchiveRestoresEveryInstantOfEveryGeneration
	ArchiveTakesNewBaseAfterItsFeedIsLostAndPrunes RestoreOfArchiveContinuesAfterKills RangeIsRestoredUnderPrefixWithoutOverwriting
	SnapshotsAndBackupSumExactlyUnderPaymentsAndSwitches InterruptedRestoreRefusesApplicationsAndContinues
	ExportImportsByteForByte PartsOfExportShareOneInstant FeedCommands KafkaSinkContinuesFromItsCursor ProcessesReadNamedSnapshotFromFollowers
	CheckFindsDifferingRowAndRepairEndsIt DrainHandsOffOpenTransactions
	GatewayScansOfUnavailablePartitionDelayNoOthers GatewaysContinueOneTransactionAcrossSwitchesAndSplits LargeBatchedResultsReturnTheirMemory
)
go run ./cmd/handoffdb verify --duration 20s --seed 3 --feed
go test -count 1 ./internal/admin/backup ./internal/router ./internal/txnclient ./internal/transport
go test -count 1 -parallel 4 ./e2e -run "^Test($(IFS='|' && echo "${tests[*]}"))\$"
