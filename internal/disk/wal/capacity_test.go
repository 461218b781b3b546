package wal

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// The disk of a node can be resized between two starts.
func TestSmallSegmentsAreReadWithOtherTruncationBytes(t *testing.T) {
	directory := newTestDirectory(t, nil)
	options := Options{fileSystem: directory.fileSystem, TruncationBytes: 4 * initialSegmentBytes}
	log, _ := openLog(t, testDirectory, options)
	expected := appendSegments(log, 2)
	closeLog(t, log)
	info, err := directory.fileSystem.Stat(directory.getPath(firstSequence+2, segmentSuffix))
	require.NoError(t, err)
	require.EqualValues(t, initialSegmentBytes, info.Size())

	options.TruncationBytes, options.MustExist = 0, true
	checkRecords(t, readRecords(t, testDirectory, options), expected)
}

func TestSegmentWithoutRecordedCapacityNeedsDefaultSize(t *testing.T) {
	expected := [][]byte{makeRecord(1, 100)}
	data := make([]byte, initialSegmentBytes)
	copy(data, encodeSegments(expected)[0])
	options := getTestOptions(newTestDirectory(t, [][]byte{data}).fileSystem)
	options.MustExist = true
	checkRecords(t, readRecords(t, testDirectory, options), expected)

	options.fileSystem = newTestDirectory(t, [][]byte{data[:len(data)-blockBytes]}).fileSystem
	_, err := Open(testDirectory, options)
	require.ErrorContains(t, err, fmt.Sprintf("the file is truncated, expected at least %d bytes", initialSegmentBytes))
}
