package engine

import (
	"cmp"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// openPebbleWith opens an engine that is closed when the test ends.
func openPebbleWith(t *testing.T, options PebbleOptions) *Pebble {
	options.fileSystem = cmp.Or[vfs.FS](options.fileSystem, vfs.NewMem())
	engine := openTestPebbleWith(t, options)
	t.Cleanup(func() { closeTestPebble(t, engine) })
	return engine
}

func TestReadsStayCurrentAndAtomicWhileMemtablesAreFlushed(t *testing.T) {
	const writerCount, keyCount, batchCount = 3, 8, 1500
	engine := openPebbleWith(t, PebbleOptions{MemtableBytes: 16 << 10, maxBatchFlushBytes: 1, ingestionFileBytes: 100})
	var workers sync.WaitGroup
	for writer := range writerCount {
		span := Span{Start: fmt.Append(nil, writer), End: fmt.Append(nil, writer+1)}
		var committed atomic.Int64
		workers.Go(func() {
			for version := int64(1); version <= batchCount; version++ {
				batch := engine.NewBatch()
				if version%7 == 0 {
					batch.DeleteRange(span)
				}
				for index := range keyCount {
					batch.Set(fmt.Appendf(nil, "%d/%d", writer, index), fmt.Append(nil, version))
				}
				batch.Commit()
				committed.Store(version)
				if version%100 == 0 {
					runtime.GC() // lets a later memtable reuse the memory of a flushed one
				}
			}
		})
		workers.Go(func() {
			for index := 0; committed.Load() < batchCount; index++ {
				minVersion := committed.Load()
				value, _ := engine.Get(fmt.Appendf(nil, "%d/%d", writer, index%keyCount))
				values := slices.Collect(maps.Values(readRows(t, engine.NewIterator(span))))
				if version, _ := strconv.ParseInt(string(value), 10, 64); version < minVersion {
					t.Errorf("Get returned %q after the commit of version %d", value, minVersion)
					return
				}
				if minVersion > 0 && (len(values) != keyCount || len(slices.Compact(slices.Clone(values))) != 1) {
					t.Errorf("an iterator returned %q, expected %d values of one batch", values, keyCount)
					return
				}
			}
		})
	}
	workers.Wait()
}

func TestFlushOfSeveralTablesIsAtomicAtEveryCrashPoint(t *testing.T) {
	recorder := newCrashRecorder()
	engine := openTestPebble(t, recorder.fileSystem)
	before, after := makeRows(40, "old"), makeRows(30, "new")
	commitRows(engine, before)
	engine.Flush()
	batch := engine.NewBatch()
	batch.DeleteRange(ingestedSpan)
	for key, value := range after {
		batch.Set([]byte(key), []byte(value))
	}
	batch.Commit()
	images := recorder.recordImages(engine.Flush)
	require.Greater(t, len(engine.flushBoundaries), 1)
	closeTestPebble(t, engine)

	for index, image := range images {
		recovered := openTestPebble(t, image)
		actual := readRows(t, recovered.NewIterator(fullSpan))
		if !maps.Equal(actual, after) && (index == len(images)-1 || !maps.Equal(actual, before)) {
			t.Errorf("crash %d of %d left %.3q", index+1, len(images), actual)
		}
		closeTestPebble(t, recovered)
	}
}

type countingSpaceMonitor struct{ noSpaceCount atomic.Int32 }

func (*countingSpaceMonitor) IsSpaceLow() bool      { return false }
func (m *countingSpaceMonitor) HandleNoSpace(error) { m.noSpaceCount.Add(1) }

func TestFlushIsRepeatedOnceTheDiskHasSpace(t *testing.T) {
	space := &countingSpaceMonitor{}
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, stagingDirectoryName+"/2.sst") {
			return syscall.ENOSPC
		}
		return nil
	}))
	engine := openPebbleWith(t, PebbleOptions{Space: space, fileSystem: fileSystem, maxBatchFlushBytes: 1, ingestionFileBytes: 200})
	rows := makeRows(30, "v")
	commitRows(engine, rows)
	engine.Flush()
	require.EqualValues(t, 1, space.noSpaceCount.Load())
	require.Empty(t, listStagedFiles(t, engine))
	require.Equal(t, rows, readRows(t, engine.NewIterator(fullSpan)))
}

func TestSizeEstimateCountsUnflushedRows(t *testing.T) {
	const rowCount, rowBytes = 1000, 1000
	engine := openPebbleWith(t, PebbleOptions{})
	for index := range rowCount {
		commitRows(engine, model{fmt.Sprintf("row%03d", index): string(makeRandomBytes(rowBytes))})
	}
	require.InEpsilon(t, rowCount*rowBytes/2, engine.EstimateSize(Span{Start: []byte("row500"), End: ingestedSpan.End}), 0.1)
}

func TestSizeEstimateIsNotDistortedByOneLargeUnflushedRow(t *testing.T) {
	const largeBytes = 1 << 20
	engine := openPebbleWith(t, PebbleOptions{})
	rows := makeRows(1000, "v")
	rows["row000"] = strings.Repeat("v", largeBytes)
	commitRows(engine, rows)
	require.InEpsilon(t, largeBytes, engine.EstimateSize(ingestedSpan), 0.1)
}

func TestBacklogCountsMemtablesBehindTheFlushedOne(t *testing.T) {
	const memtableCount = 4
	resumeFlush := make(chan struct{})
	engine := openPebbleWith(t, PebbleOptions{fileSystem: interceptBlobFiles(errorfs.OpCreate, func() error {
		<-resumeFlush
		return nil
	})})
	defer close(resumeFlush)
	// Each batch fills a memtable. The first is being flushed, and the last is active.
	for index := range memtableCount {
		batch := engine.NewBatch()
		batch.Set(formatRowKey(index), make([]byte, maxSeparatedBytes))
		batch.Commit()
	}
	backlogBytes := engine.WaitForBacklogChange(0)
	require.InEpsilon(t, (memtableCount-2)*maxSeparatedBytes, backlogBytes, 0.01)
	resumeFlush <- struct{}{}
	require.InEpsilon(t, (memtableCount-3)*maxSeparatedBytes, engine.WaitForBacklogChange(backlogBytes), 0.01)
}
