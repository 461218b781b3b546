package wal

import (
	"bytes"
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/handoffdb/handoffdb/internal/disk/volume"
)

type submitFunction = func(file *os.File, data []byte, offset int) (int, error)

// openDirectLog returns a log on the real disk whose asynchronous writes pass through intercept.
func openDirectLog(t *testing.T, fatal func(error), intercept func(submit submitFunction) submitFunction) *Log {
	log, _ := openLog(t, t.TempDir(), Options{Fatal: fatal, segmentBytes: 32 * blockBytes, trailerSyncDelay: math.MaxInt64})
	if log.directory.direct == nil {
		closeLog(t, log)
		t.Skip("io_setup failed")
	}
	log.directory.direct.submit = intercept(log.directory.direct.submit)
	return log
}

// copyLogFiles returns a directory with the first segment of log and the files called names.
func copyLogFiles(t *testing.T, log *Log, names ...string) logDirectory {
	clone := logDirectory{fileSystem: volume.FileSystem, path: t.TempDir()}
	for _, name := range append(names, filepath.Base(clone.getPath(firstSequence, segmentSuffix))) {
		data, err := os.ReadFile(filepath.Join(log.directory.path, name))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(clone.path, name), data, 0o600))
	}
	return clone
}

func TestShortAndInterruptedDirectWritesAreCompleted(t *testing.T) {
	callCount := 0
	log := openDirectLog(t, nil, func(submit submitFunction) submitFunction {
		return func(file *os.File, data []byte, offset int) (int, error) {
			flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
			assert.True(t, err == nil && flags&unix.O_DSYNC != 0, "flags are %#o, expected O_DSYNC", flags)
			if callCount++; callCount%2 == 0 {
				return 0, unix.EINTR
			}
			byteCount, err := submit(file, data[:min(len(data), 2*blockBytes)], offset)
			return min(byteCount, blockBytes+512), err
		}
	})
	expected := [][]byte{makeRecord(1, 5*blockBytes), makeRecord(2, 100), makeRecord(3, 40*blockBytes)}
	for _, record := range expected {
		appendAndWait(log, record)
	}
	closeLog(t, log)
	checkRecords(t, readRecords(t, log.directory.path, Options{}), expected)
}

func TestFailedDirectWriteIsNeverAcknowledged(t *testing.T) {
	for _, expectedErr := range []error{unix.EIO, unix.ENOSPC, io.ErrShortWrite} {
		t.Run(expectedErr.Error(), func(t *testing.T) {
			fatalErrors, callCount := make(chan error), 0
			log := openDirectLog(t, func(err error) { fatalErrors <- err }, func(submit submitFunction) submitFunction {
				return func(file *os.File, data []byte, offset int) (int, error) {
					if callCount++; callCount <= 2 {
						return submit(file, data[:blockBytes], offset)
					}
					if errors.Is(expectedErr, io.ErrShortWrite) {
						return 0, nil
					}
					return 0, expectedErr
				}
			})
			appendAndWait(log, []byte("acknowledged"))
			log.Append(makeRecord(1, 2*blockBytes), func() { t.Error("a failed write was acknowledged") })
			require.ErrorIs(t, <-fatalErrors, expectedErr)
			require.ErrorIs(t, log.Close(), expectedErr)
			// A power loss during that write leaves the same segment, and may drop the trailer file.
			for _, path := range []string{copyLogFiles(t, log).path, log.directory.path} {
				checkRecords(t, readRecords(t, path, Options{}), [][]byte{[]byte("acknowledged")})
			}
		})
	}
}

func TestStalledDirectWriteDoesNotBlockAppend(t *testing.T) {
	stalled, resumed := make(chan struct{}, 3), make(chan struct{})
	log := openDirectLog(t, nil, func(submit submitFunction) submitFunction {
		return func(file *os.File, data []byte, offset int) (int, error) {
			stalled <- struct{}{}
			<-resumed
			return submit(file, data, offset)
		}
	})
	position := log.GetPosition()
	log.Append([]byte("first"), nil)
	<-stalled
	log.Append([]byte("second"), nil)
	require.Equal(t, position, log.GetPosition())
	close(resumed)
	closeLog(t, log)
	checkRecords(t, readRecords(t, log.directory.path, Options{}), bytes.Fields([]byte("first second")))
}

func TestErasedDirectWriteAfterKillIsCorruption(t *testing.T) {
	log := openDirectLog(t, nil, func(submit submitFunction) submitFunction { return submit })
	defer closeLog(t, log)
	groupOffset := blockBytes + int(log.GetPosition())
	appendAndWait(log, []byte("acknowledged"))
	killed := copyLogFiles(t, log, trailerFileName)
	overwriteSegment(t, killed, firstSequence, groupOffset, zeros[:2*blockBytes])
	_, err := Open(killed.path, Options{})
	require.ErrorAs(t, err, new(*CorruptionError))
}
