package wal

import (
	"bytes"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/disk/syncmarker"
)

// cloneAfterKill returns the files as a process finds them after its predecessor was killed.
func cloneAfterKill(t *testing.T, source logDirectory) logDirectory {
	data, err := source.readFile(source.getPath(firstSequence, segmentSuffix), nil)
	require.NoError(t, err)
	trailer, err := source.readTrailerFile()
	require.NoError(t, err)
	clone := newTestDirectory(t, [][]byte{data})
	file, err := clone.openTrailerFile()
	require.NoError(t, err)
	require.NoError(t, errors.Join(writeDurably(file, trailer, 0), file.Close()))
	return clone
}

func TestDamageInLastAcknowledgedGroupAfterKillIsCorruption(t *testing.T) {
	const recordBytes = 100
	live := newTestDirectory(t, nil)
	log, _ := openLog(t, testDirectory, getTestOptions(live.fileSystem))
	defer closeLog(t, log)
	groupOffset := blockBytes + int(log.GetPosition())
	appendAndWait(log, makeRecord(1, recordBytes))
	for offset := groupOffset; offset <= groupOffset+groupHeaderBytes+recordBytes; offset++ {
		directory := cloneAfterKill(t, live)
		flipBit(t, directory, firstSequence, offset)
		require.Equal(t, groupOffset, requireCorruption(t, directory).Offset)
	}
}

func TestTruncatedLastSegmentIsCorruption(t *testing.T) {
	live := newTestDirectory(t, nil)
	log, _ := openLog(t, testDirectory, getTestOptions(live.fileSystem))
	for seed := range 3 {
		appendAndWait(log, makeRecord(seed, 100))
	}
	closeLog(t, log)
	path := live.getPath(firstSequence, segmentSuffix)
	data, err := live.readFile(path, nil)
	require.NoError(t, err)
	for size := 0; size < len(data); size += blockBytes / 2 {
		options := getTestOptions(newTestDirectory(t, [][]byte{data[:size]}).fileSystem)
		options.MustExist = true
		_, err := Open(testDirectory, options)
		require.ErrorContains(t, err, path, "size %d", size)
	}
}

func loadTestMarker(t *testing.T, fileSystem vfs.FS) *syncmarker.Marker {
	marker, err := syncmarker.Load(fileSystem, testDirectory, "wal")
	require.NoError(t, err)
	return marker
}

func TestZeroedEndAfterPowerLossIsCorruption(t *testing.T) {
	memory := vfs.NewCrashableMem()
	options := getTestOptions(memory)
	options.SyncMarker = loadTestMarker(t, memory)
	log, _ := openLog(t, testDirectory, options)
	defer closeLog(t, log)
	groupOffset := blockBytes + int(log.GetPosition())
	appendAndWait(log, makeRecord(1, 100))
	require.Eventually(t, func() bool {
		return loadTestMarker(t, memory.CrashClone(vfs.CrashCloneCfg{})).GetPosition().Offset == log.GetPosition()
	}, time.Minute, 10*time.Millisecond)

	crashed := logDirectory{fileSystem: memory.CrashClone(vfs.CrashCloneCfg{}), path: testDirectory}
	overwriteSegment(t, crashed, firstSequence, groupOffset, zeros[:2*blockBytes])
	options.fileSystem, options.SyncMarker = crashed.fileSystem, loadTestMarker(t, crashed.fileSystem)
	_, err := Open(testDirectory, options)
	require.ErrorContains(t, err, crashed.getPath(firstSequence, segmentSuffix))
}

// After a failed sync, Linux serves the written pages from its cache, and never writes them to the disk.
func TestGroupWithFailedSyncIsWrittenAgain(t *testing.T) {
	directory := newTestDirectory(t, nil)
	const failedOffset = 2 * blockBytes
	var failsNextSync, isOnlyInCache atomic.Bool
	options := getTestOptions(errorfs.Wrap(directory.fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch {
		case operation.Path != directory.getPath(firstSequence, segmentSuffix):
		case operation.Kind == errorfs.OpFileSyncData && failsNextSync.Swap(false):
			isOnlyInCache.Store(true)
			return errorfs.ErrInjected
		case operation.Kind == errorfs.OpFileWriteAt && operation.Offset == failedOffset:
			isOnlyInCache.Store(false)
		}
		return nil
	})))
	fatalErrors := make(chan error)
	options.Fatal = func(err error) { fatalErrors <- err }
	log, _ := openLog(t, testDirectory, options)
	failsNextSync.Store(true)
	log.Append([]byte("failed"), nil)
	require.ErrorIs(t, errors.Join(<-fatalErrors, log.Close()), errorfs.ErrInjected)

	log, _ = openLog(t, testDirectory, options)
	appendAndWait(log, []byte("acknowledged"))
	closeLog(t, log)
	// A reboot empties the cache.
	if isOnlyInCache.Load() {
		overwriteSegment(t, directory, firstSequence, failedOffset, zeros[:blockBytes])
	}
	checkRecords(t, readRecords(t, testDirectory, options), bytes.Fields([]byte("failed acknowledged")))
}
