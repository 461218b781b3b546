package wal

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestLogSurvivesENOSPCOnARename(t *testing.T) {
	testCases := []struct {
		name, suffix string
		isTruncation bool
	}{
		{"extent of a new segment", ".extent", false},
		{"extent after a truncation", ".extent", true},
		{"segment that becomes a spare", segmentSuffix, true},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			var isArmed atomic.Bool
			options := getTestOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpRename && strings.HasSuffix(operation.Path, testCase.suffix) && isArmed.Swap(false) {
					return syscall.ENOSPC
				}
				return nil
			})))
			log, _ := openLog(t, testDirectory, options)
			isArmed.Store(!testCase.isTruncation)
			appendSegments(log, 4)
			require.False(t, isArmed.Swap(testCase.isTruncation))
			// A segment that has grown far beyond its capacity is deleted instead of renamed.
			for log.Truncate(log.GetPosition()); isArmed.Load(); log.Truncate(log.GetPosition()) {
				appendSegments(log, 1)
			}
			expected := appendSegments(log, 3)
			closeLog(t, log)
			options.MustBeWhole = true
			records := readRecords(t, testDirectory, options)
			checkRecords(t, records[len(records)-len(expected):], expected)
		})
	}
}

func TestLogContinuesAfterReleaseOfSpares(t *testing.T) {
	options := getTestOptions(vfs.NewMem())
	log, _ := openLog(t, testDirectory, options)
	appendSegments(log, 2*maxSpareCount)
	log.Truncate(log.GetPosition())
	require.Greater(t, len(log.spares), 2)
	require.NoError(t, log.ReleaseSpares())
	spares, err := log.directory.listSequences(spareSuffix)
	require.NoError(t, err)
	require.LessOrEqual(t, len(spares), 2, "one is kept, and one may be in preparation")

	expected := appendSegments(log, 3)
	closeLog(t, log)
	records := readRecords(t, testDirectory, options)
	checkRecords(t, records[len(records)-len(expected):], expected)
}
