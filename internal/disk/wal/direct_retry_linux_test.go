package wal

import (
	"math"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// requireDurableWrites appends to a log whose writes fail while getError returns an error.
func requireDurableWrites(t *testing.T, handleNoSpace func(error), getError func(file *os.File) error) {
	results := make(chan error, 1)
	log, _ := openLog(t, t.TempDir(), Options{
		Fatal: func(err error) { results <- err }, HandleNoSpace: handleNoSpace, segmentBytes: 32 * blockBytes, trailerSyncDelay: math.MaxInt64,
	})
	if log.directory.direct == nil {
		closeLog(t, log)
		t.Skip("io_setup failed")
	}
	submit := log.directory.direct.submit
	log.directory.direct.submit = func(file *os.File, data []byte, offset int) (int, error) {
		if err := getError(file); err != nil {
			return 0, err
		}
		return submit(file, data[:blockBytes], offset)
	}
	expected := [][]byte{makeRecord(1, 3*blockBytes), makeRecord(2, 40*blockBytes), makeRecord(3, 100)}
	for _, record := range expected {
		log.Append(record, func() { results <- nil })
		require.NoError(t, <-results)
	}
	closeLog(t, log)
	checkRecords(t, readRecords(t, log.directory.path, Options{}), expected)
}

func TestLogServesOnDeviceWithLargerSectors(t *testing.T) {
	requireDurableWrites(t, nil, func(file *os.File) error {
		flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
		if flags&unix.O_DIRECT != 0 || flags&unix.O_DSYNC == 0 {
			return unix.EINVAL
		}
		return err
	})
}

func TestLogRepeatsWriteWithoutKernelResources(t *testing.T) {
	callCount := 0
	requireDurableWrites(t, nil, func(*os.File) error {
		if callCount++; callCount%2 == 0 {
			return unix.EAGAIN
		}
		return nil
	})
}

func TestLogUsesReserveIfOverwriteNeedsSpace(t *testing.T) {
	var hasSpace atomic.Bool
	callCount := 0
	requireDurableWrites(t, func(error) { hasSpace.Store(true) }, func(*os.File) error {
		if callCount++; callCount > 1 && !hasSpace.Load() {
			return unix.ENOSPC
		}
		return nil
	})
}
