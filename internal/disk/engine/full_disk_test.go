package engine

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// scriptedDisk reports the free space that a test chooses.
type scriptedDisk struct {
	vfs.FS
	getFreeBytes func(directory string) uint64
}

func (d scriptedDisk) GetDiskUsage(directory string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: d.getFreeBytes(directory)}, nil
}

// interceptBlobFiles calls intercept before each operation of kind on a blob file.
func interceptBlobFiles(kind errorfs.OpKind, intercept func() error) vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != kind || !strings.HasSuffix(operation.Path, ".blob") {
			return nil
		}
		return intercept()
	}))
}

// fillingDisk becomes full when a blob file is created while isArmed is set, until the
// engine reports that.
type fillingDisk struct {
	countingSpaceMonitor
	isArmed, isFull atomic.Bool
}

func (d *fillingDisk) HandleNoSpace(err error) {
	d.isFull.Store(false)
	d.countingSpaceMonitor.HandleNoSpace(err)
}

func (d *fillingDisk) newFileSystem() vfs.FS {
	fileSystem := interceptBlobFiles(errorfs.OpCreate, func() error {
		if d.isArmed.Swap(false) {
			d.isFull.Store(true)
		}
		return nil
	})
	return &scriptedDisk{fileSystem, func(string) uint64 {
		if d.isFull.Load() {
			return 0
		}
		return 1 << 30
	}}
}

func TestFlushSurvivesLowSpaceAtTheEndOfABlobFile(t *testing.T) {
	// The check of the free space moves from the last value through the index to the footer.
	for valueBytes := spaceCheckBytes - 200; valueBytes <= spaceCheckBytes; valueBytes += 20 {
		t.Run(fmt.Sprint(valueBytes), func(t *testing.T) {
			disk := &fillingDisk{}
			engine := openPebbleWith(t, PebbleOptions{Space: disk, fileSystem: disk.newFileSystem()})
			disk.isArmed.Store(true)
			writeIndexedRows(engine, 1, valueBytes)
			value, _ := engine.Get(formatRowKey(0))
			require.Equal(t, valueBytes, len(value))
		})
	}
}

func TestFlushSurvivesENOSPCAtEachWriteOfABlobFile(t *testing.T) {
	const rowCount, valueBytes = 200, 3000
	for failedWrite := range int32(rowCount*valueBytes/fileBufferBytes + 1) {
		var writeCount atomic.Int32
		space := &countingSpaceMonitor{}
		engine := openPebbleWith(t, PebbleOptions{Space: space, fileSystem: interceptBlobFiles(errorfs.OpFileWrite, func() error {
			if writeCount.Add(1) == failedWrite+1 {
				return syscall.ENOSPC
			}
			return nil
		})})
		writeIndexedRows(engine, rowCount, valueBytes)
		require.EqualValues(t, 1, space.noSpaceCount.Load())
		require.Equal(t, rowCount, len(readRows(t, engine.NewIterator(fullSpan))))
	}
}

// openWithPendingRewrite returns an engine that will soon rewrite its blob files. It calls
// arm once they are written.
func openWithPendingRewrite(t *testing.T, options PebbleOptions, arm func()) *Pebble {
	const rowCount, valueBytes = 100, 100_000
	options.garbageCheckInterval, options.blobRewriteAge = 10*time.Millisecond, time.Second
	engine := openTestPebbleWith(t, options)
	writeIndexedRows(engine, rowCount, valueBytes)
	arm()
	deleteIndexedRows(engine, rowCount, 2)
	return engine
}

func TestBlobRewriteWithoutSpaceIsReportedAndLeavesNoFile(t *testing.T) {
	disk := &fillingDisk{}
	fileSystem := disk.newFileSystem()
	engine := openWithPendingRewrite(t, PebbleOptions{Space: disk, fileSystem: fileSystem}, func() { disk.isArmed.Store(true) })
	defer closeTestPebble(t, engine)
	require.Eventually(t, func() bool { return disk.noSpaceCount.Load() > 0 }, 30*time.Second, 10*time.Millisecond)
	require.Eventually(t, func() bool {
		names, err := fileSystem.List("engine")
		names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".blob") })
		live := engine.database.Metrics().BlobFiles.Local
		return err == nil && len(names) == int(live.LiveCount) && live.LiveSize < 7<<20
	}, 30*time.Second, 10*time.Millisecond)
}

// newFatalRecorder returns a PebbleOptions.Fatal that, like an exit, does not return.
func newFatalRecorder() (fatal func(error), errs chan error) {
	errs = make(chan error, 1)
	return func(err error) {
		errs <- err
		select {}
	}, errs
}

func requireFatalEIO(t *testing.T, errs chan error) {
	select {
	case err := <-errs:
		require.ErrorIs(t, err, syscall.EIO)
	case <-time.After(30 * time.Second):
		t.Fatal("Fatal was not called after EIO")
	}
}

func TestFailedBlobRewriteIsFatal(t *testing.T) {
	for name, kind := range map[string]errorfs.OpKind{"write": errorfs.OpFileWrite, "sync": errorfs.OpFileSyncData, "read": errorfs.OpFileReadAt} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isFailing atomic.Bool
			fatal, errs := newFatalRecorder()
			engine := openWithPendingRewrite(t, PebbleOptions{Fatal: fatal, fileSystem: interceptBlobFiles(kind, func() error {
				if isFailing.Load() {
					return syscall.EIO
				}
				return nil
			})}, func() { isFailing.Store(true) })
			defer engine.stopWorkers()
			requireFatalEIO(t, errs)
		})
	}
}
