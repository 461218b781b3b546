package wal

import (
	"errors"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func cloneAfterPowerLoss(memory *vfs.MemFS) logDirectory {
	return logDirectory{fileSystem: memory.CrashClone(vfs.CrashCloneCfg{}), path: testDirectory}
}

func flipBit(t *testing.T, directory logDirectory, sequence uint64, offset int) {
	data, err := directory.readFile(directory.getPath(sequence, segmentSuffix), nil)
	require.NoError(t, err)
	overwriteSegment(t, directory, sequence, offset, []byte{data[offset] ^ 1})
}

func readTail(t *testing.T, directory logDirectory) (tail Tail) {
	options := getTestOptions(directory.fileSystem)
	options.HandleTail = func(found Tail) error {
		tail = found
		return nil
	}
	readRecords(t, testDirectory, options)
	return tail
}

// openWithoutTrailerSync returns a log that always loses its trailer in a power loss.
func openWithoutTrailerSync(t *testing.T) (*Log, *vfs.MemFS) {
	memory := vfs.NewCrashableMem()
	options := getTestOptions(memory)
	options.trailerSyncDelay = math.MaxInt64
	log, _ := openLog(t, testDirectory, options)
	t.Cleanup(func() { closeLog(t, log) })
	return log, memory
}

func TestDamageToIdleLogAfterPowerLossIsCorruption(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := vfs.NewCrashableMem()
		log, _ := openLog(t, testDirectory, getFakeClockOptions(memory))
		defer closeLog(t, log)
		groupOffset := blockBytes + int(log.GetPosition())
		appendAndWait(log, makeRecord(1, 100))
		time.Sleep(11 * time.Millisecond)
		crashed := cloneAfterPowerLoss(memory)
		flipBit(t, crashed, firstSequence, groupOffset+groupHeaderBytes+50)
		require.Equal(t, groupOffset, requireCorruption(t, crashed).Offset)
	})
}

func TestTrailerIsSyncedOncePerIdlePeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const appendCount = 3
		var syncCount atomic.Int64
		log, _ := openLog(t, testDirectory, getFakeClockOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData {
				syncCount.Add(1)
			}
			return nil
		}))))
		defer closeLog(t, log)
		synctest.Wait()
		syncCount.Store(0)
		for seed := range appendCount {
			appendAndWait(log, makeRecord(seed, 100))
			time.Sleep(defaultTrailerSyncDelay - time.Millisecond)
		}
		require.EqualValues(t, appendCount, syncCount.Load())
		time.Sleep(time.Minute)
		require.EqualValues(t, appendCount+1, syncCount.Load())
	})
}

func TestDamageBeforeTrailerSyncIsReported(t *testing.T) {
	const recordBytes = 100
	log, memory := openWithoutTrailerSync(t)
	appendAndWait(log, makeRecord(1, recordBytes))
	groupOffset := blockBytes + int(log.GetPosition())
	appendAndWait(log, makeRecord(2, recordBytes))
	path := log.directory.getPath(firstSequence, segmentSuffix)
	require.Equal(t, TailClean, readTail(t, cloneAfterKill(t, log.directory)).State)

	for offset := groupOffset; offset <= groupOffset+groupHeaderBytes+recordBytes; offset++ {
		crashed := cloneAfterPowerLoss(memory)
		flipBit(t, crashed, firstSequence, offset)
		require.Equal(t, Tail{TailInvalid, path, groupOffset}, readTail(t, crashed), "offset %d", offset)
		require.Equal(t, TailClean, readTail(t, crashed).State, "second start, offset %d", offset)
	}
	erased := cloneAfterPowerLoss(memory)
	overwriteSegment(t, erased, firstSequence, groupOffset, zeros[:blockBytes])
	require.Equal(t, Tail{TailUnterminated, path, groupOffset}, readTail(t, erased))
}

func TestDamageToFirstGroupOfSegmentIsReported(t *testing.T) {
	log, memory := openWithoutTrailerSync(t)
	for log.getSyncedEnd().FileNumber == firstSequence {
		appendAndWait(log, makeRecord(1, 100))
	}
	damaged, erased := cloneAfterPowerLoss(memory), cloneAfterPowerLoss(memory)
	flipBit(t, damaged, firstSequence+1, blockBytes)
	require.Equal(t, Tail{TailInvalid, damaged.getPath(firstSequence+1, segmentSuffix), blockBytes}, readTail(t, damaged))
	overwriteSegment(t, erased, firstSequence+1, blockBytes, zeros[:blockBytes])
	require.Equal(t, TailUnterminated, readTail(t, erased).State)
}

func TestTailIsKeptIfItsHandlerFails(t *testing.T) {
	log, memory := openWithoutTrailerSync(t)
	groupOffset := blockBytes + int(log.GetPosition())
	appendAndWait(log, makeRecord(1, 100))
	crashed := cloneAfterPowerLoss(memory)
	flipBit(t, crashed, firstSequence, groupOffset+groupHeaderBytes)
	options, expectedErr := getTestOptions(crashed.fileSystem), errors.New("no space for the evidence")
	options.HandleTail = func(Tail) error { return expectedErr }
	_, err := Open(testDirectory, options)
	require.ErrorIs(t, err, expectedErr)
	require.Equal(t, TailInvalid, readTail(t, crashed).State)
}
