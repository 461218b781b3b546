package engine

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// stagingDirectoryName is the subdirectory for the files of open ingestions.
const stagingDirectoryName = "staging"

// Pebble is the Engine on disk. A Get consults buffer, values and tables, in that order.
type Pebble struct {
	options *PebbleOptions
	// fileSystem is that of options, as the database sees it.
	fileSystem vfs.FS
	database   *pebble.DB
	buffer     *writeBuffer
	values     *valueCache
	tables     *tableIndex
	levels     *levelWatcher
	pacer      pacer
	reads      readMonitor
	// slowScans tells collectGarbage that an iterator has passed many deletions in memtables.
	slowScans   chan struct{}
	workers     sync.WaitGroup
	stopWorkers context.CancelFunc

	writtenBytes     atomic.Uint64
	stagingDirectory string
	stagedFileCount  atomic.Uint64
	// A flush writes tables for level 0, and an ingestion mostly for a lower one.
	flushOptions, ingestionOptions sstable.WriterOptions
	// flushBoundaries belongs to writeMemtable.
	flushBoundaries [][]byte
}

var _ Engine = (*Pebble)(nil)

// OpenPebble opens or creates the engine in directory, and locks it against
// other processes. If it refuses missing or damaged files, it changes none.
func OpenPebble(directory string, options PebbleOptions) (_ *Pebble, err error) {
	options = options.applyDefaults()
	tail, err := options.checkDirectory(directory)
	if err == nil && tail != nil {
		err = tail.rewriteRecord(options.fileSystem)
	}
	if err != nil {
		return nil, err
	}
	p := &Pebble{options: &options, levels: newLevelWatcher(), slowScans: make(chan struct{}, 1)}
	options.fileSystem = monitoredFileSystem{options.fileSystem, &p.reads}
	p.buffer, p.pacer = newWriteBuffer(&options), pacer{runtime.GOMAXPROCS(0), p.getUrgency}
	disk := blobFileSystem{countingFileSystem{options.fileSystem, &p.writtenBytes}, &options}
	p.fileSystem = &reservingFileSystem{FS: bufferedFileSystem{&pacedFileSystem{disk, p.pacer}}}
	databaseOptions, opening := options.buildDatabaseOptions(), &openingFileSystem{FS: p.fileSystem}
	manifests := &manifestFileSystem{FS: opening, options: &options}
	rewrites := &rewriteCheckingFileSystem{FS: manifests, options: &options}
	databaseOptions.FS = rewrites
	databaseOptions.AddEventListener(pebble.EventListener{ManifestCreated: manifests.handleManifestCreated, BlobFileRewriteBegin: rewrites.handleRewriteBegin})
	databaseOptions.AddEventListener(p.levels.buildListener())
	splitter := newCompactionSplitter()
	databaseOptions.AddEventListener(pebble.EventListener{CompactionEnd: splitter.handleCompactionEnd})
	databaseOptions.Cache = newBlockCache(getBlockCacheBytes(options.CacheBytes) + reservedCacheBytes)
	defer databaseOptions.Cache.Unref()
	if p.database, err = pebble.Open(directory, databaseOptions); err != nil {
		return nil, fmt.Errorf("open storage engine in %s: %w", directory, err)
	}
	opening.isOpen.Store(true)
	p.stagingDirectory = p.fileSystem.PathJoin(directory, stagingDirectoryName)
	if err := errors.Join(p.fileSystem.RemoveAll(p.stagingDirectory), p.fileSystem.MkdirAll(p.stagingDirectory, 0o755)); err != nil {
		return nil, errors.Join(fmt.Errorf("reset %s: %w", p.stagingDirectory, err), p.database.Close())
	}
	if p.values, err = newValueCache(int(options.CacheBytes / valueCacheDivisor)); err != nil {
		return nil, errors.Join(err, p.database.Close())
	}
	p.flushOptions = databaseOptions.MakeWriterOptions(0, p.database.TableFormat())
	p.ingestionOptions = databaseOptions.MakeWriterOptions(1, p.database.TableFormat())
	p.tables = newTableIndex(p.database, directory, databaseOptions, &options)
	p.tables.refresh()
	p.buffer.start(p.writeMemtable, p.pacer.coreCount)
	var ctx context.Context
	ctx, p.stopWorkers = context.WithCancel(context.Background())
	p.workers.Go(func() { p.levels.watchLevels(ctx, p.database, p.tables) })
	p.workers.Go(func() { p.collectGarbage(ctx) })
	p.workers.Go(func() { splitter.splitTables(ctx, p.database, p.options) })
	return p, nil
}

// openingFileSystem cancels the compactions that begin inside pebble.Open, which would wait
// for them. Pebble repeats them.
type openingFileSystem struct {
	vfs.FS
	isOpen atomic.Bool
}

func (s *openingFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionCategory && !s.isOpen.Load() {
		return nil, pebble.ErrCancelledCompaction
	}
	return s.FS.Create(name, category)
}

// Close flushes and closes the engine. The caller must have closed its
// iterators and snapshots, and must make no concurrent or later call.
func (p *Pebble) Close() error {
	p.stopWorkers()
	p.workers.Wait()
	p.buffer.close()
	p.tables.close()
	return errors.Join(p.database.Close(), p.values.close())
}

// Get implements Engine.
func (p *Pebble) Get(key []byte) ([]byte, bool) {
	if value, found, isKnown := p.buffer.getValue(key); isKnown {
		return value, found
	}
	return p.values.get(key, p.readStoredValue)
}

// NewBatch implements Engine.
func (p *Pebble) NewBatch() Batch { return p.buffer.newBatch() }

// Flush implements Engine.
func (p *Pebble) Flush() { p.buffer.flush(context.Background()) }

// IsBacklogged implements Engine.
func (p *Pebble) IsBacklogged() bool {
	return p.buffer.isBacklogged() || p.levels.isBacklogged()
}

// getUrgency returns how close flushes or compactions are to falling behind.
func (p *Pebble) getUrgency() float64 {
	if p.buffer.isBacklogged() || p.buffer.isFlushUrgent() {
		return 1
	}
	return p.levels.getUrgency()
}

// GetCacheBytes returns the memory that the caches and memtables take now.
func (p *Pebble) GetCacheBytes() int64 {
	return p.buffer.pool.residentBytes.Load() + p.values.getUsedBytes() + p.tables.residentBytes.Load()
}

// GetMaxUnflushedBytes returns the size of two memtables at the current rate of writes.
func (p *Pebble) GetMaxUnflushedBytes() int64 {
	p.buffer.mutex.Lock()
	defer p.buffer.mutex.Unlock()
	return 2 * int64(p.buffer.nextBytes)
}

// WaitForBacklogChange returns the size of the full memtables that wait for another one's flush,
// once it differs from previousBytes. GetMaxUnflushedBytes does not include them.
func (p *Pebble) WaitForBacklogChange(previousBytes int) int {
	return p.buffer.waitForBacklogChange(previousBytes)
}

// EstimateSize implements Engine. It counts a replaced or deleted row until it is compacted away.
func (p *Pebble) EstimateSize(span Span) uint64 {
	if span.isEmpty() {
		return 0
	}
	size := p.tables.estimateSize(span)
	for _, view := range p.buffer.state.Load().views {
		size += view.estimateSize(span)
	}
	return size
}
