package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestTruncatedExtensionIsTornOnlyBeforeItsAcknowledgement(t *testing.T) {
	memory := vfs.NewCrashableMem()
	options := getTestOptions(memory)
	options.SyncMarker = loadTestMarker(t, memory)
	log, _ := openLog(t, testDirectory, options)
	defer closeLog(t, log)
	unacknowledgedImage := memory.CrashClone(vfs.CrashCloneCfg{})
	appendAndWait(log, makeRecord(1, 2*testSegmentBytes))
	acknowledgedImage := memory.CrashClone(vfs.CrashCloneCfg{})

	var files [][]byte
	var lastPath string
	for sequence := uint64(firstSequence); sequence <= log.getSyncedEnd().FileNumber; sequence++ {
		lastPath = log.directory.getPath(sequence, segmentSuffix)
		data, err := log.directory.readFile(lastPath, nil)
		require.NoError(t, err)
		files = append(files, data)
	}
	for size := 2 * testSegmentBytes; size >= testSegmentBytes; size -= blockBytes / 2 {
		files[len(files)-1] = files[len(files)-1][:size]
		options := getTestOptions(newTestDirectory(t, files).fileSystem)
		options.MustExist, options.SyncMarker = true, loadTestMarker(t, acknowledgedImage)
		_, err := Open(testDirectory, options)
		require.ErrorContains(t, err, lastPath, "size %d", size)

		options.SyncMarker = loadTestMarker(t, unacknowledgedImage.CrashClone(vfs.CrashCloneCfg{}))
		require.Empty(t, readRecords(t, testDirectory, options), "size %d", size)
	}
}
