package wal

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOpenRefusesLogWithoutItsOldestOrNewestSegments(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	log, _ := openLog(t, testDirectory, getTestOptions(fileSystem))
	for seed := 0; len(log.fullSegments) < 5; seed++ {
		appendAndWait(log, makeRecord(seed, testSegmentBytes/2))
	}
	log.Truncate(log.fullSegments[1].endPosition)
	closeLog(t, log)
	sequences, err := log.directory.listSequences(segmentSuffix)
	require.NoError(t, err)

	for start := range len(sequences) + 1 {
		for end := start; end <= len(sequences); end++ {
			options := getTestOptions(fileSystem.CrashClone(vfs.CrashCloneCfg{}))
			options.MustExist, options.MustBeWhole = true, true
			for _, sequence := range sequences[start:end] {
				require.NoError(t, options.fileSystem.Remove(log.directory.getPath(sequence, segmentSuffix)))
			}
			if start == end {
				require.NotEmpty(t, readRecords(t, testDirectory, options))
			} else if _, err := Open(testDirectory, options); !errors.Is(err, ErrIncomplete) {
				t.Errorf("Open without segments %v returned %v, expected %v", sequences[start:end], err, ErrIncomplete)
			}
		}
	}
}
