package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestReplayPositionIsThatOfTheOldestRecord(t *testing.T) {
	options := getTestOptions(vfs.NewMem())
	log, _ := openLog(t, testDirectory, options)
	appendSegments(log, 3)
	log.Truncate(log.GetPosition())
	appendSegments(log, 2)
	closeLog(t, log)

	log, records := openLog(t, testDirectory, options)
	defer closeLog(t, log)
	require.Positive(t, log.GetReplayPosition())
	// appendSegments derives each record from the position before the previous trailer.
	require.Equal(t, makeRecord(int(log.GetReplayPosition()/blockBytes)-1, blockBytes), records[0])
}
