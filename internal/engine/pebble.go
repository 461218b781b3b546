package engine

import (
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// stagingDirectoryName is the subdirectory for the files of open ingestions.
const stagingDirectoryName = "staging"

// Pebble is the Engine on disk.
type Pebble struct {
	pebbleReader
	database *pebble.DB
	backlog  *backlogMonitor
	reads    *readMonitor
	values   *valueCache
	// backlogWatcher waits for backlog.watchLevels.
	backlogWatcher sync.WaitGroup

	stagingDirectory string
	stagedFileCount  atomic.Uint64
	writerOptions    sstable.WriterOptions
}

var _ Engine = (*Pebble)(nil)

// OpenPebble opens or creates the engine in directory, and locks it against
// other processes.
func OpenPebble(directory string, options PebbleOptions) (*Pebble, error) {
	options = options.applyDefaults()
	backlog, reads := newBacklogMonitor(), &readMonitor{}
	databaseOptions := options.buildDatabaseOptions()
	databaseOptions.FS = monitoredFileSystem{&pacedFileSystem{&reservingFileSystem{FS: options.fileSystem}, runtime.GOMAXPROCS(0), backlog.isUrgent}, reads}
	databaseOptions.AddEventListener(backlog.buildListener())
	databaseOptions.Cache = newBlockCache(options.CacheBytes + reservedCacheBytes)
	defer databaseOptions.Cache.Unref()
	database, err := pebble.Open(directory, databaseOptions)
	if err != nil {
		return nil, fmt.Errorf("open storage engine in %s: %w", directory, err)
	}
	fileSystem := options.fileSystem
	stagingDirectory := fileSystem.PathJoin(directory, stagingDirectoryName)
	if err := errors.Join(fileSystem.RemoveAll(stagingDirectory), fileSystem.MkdirAll(stagingDirectory, 0o755)); err != nil {
		return nil, errors.Join(fmt.Errorf("reset %s: %w", stagingDirectory, err), database.Close())
	}
	values, err := newValueCache(int(float64(options.CacheBytes) * valueCacheFraction))
	if err != nil {
		return nil, errors.Join(err, database.Close())
	}
	engine := &Pebble{
		pebbleReader:     pebbleReader{source: database, options: &options},
		database:         database,
		backlog:          backlog,
		reads:            reads,
		values:           values,
		stagingDirectory: stagingDirectory,
		writerOptions:    databaseOptions.MakeWriterOptions(0, database.TableFormat()),
	}
	engine.backlogWatcher.Go(func() { backlog.watchLevels(database) })
	return engine, nil
}

// Close flushes and closes the engine. The caller must have closed its
// iterators and snapshots, and must make no concurrent or later call.
func (p *Pebble) Close() error {
	close(p.backlog.stop)
	p.backlogWatcher.Wait()
	return errors.Join(p.database.Flush(), p.database.Close(), p.values.close())
}

// Get implements Engine.
func (p *Pebble) Get(key []byte) ([]byte, bool) {
	p.reads.recordGet()
	return p.values.get(key, p.pebbleReader.Get)
}

// IsReadingFromDisk implements Engine.
func (p *Pebble) IsReadingFromDisk() bool { return p.reads.isReadingFromDisk() }

// NewBatch implements Engine.
func (p *Pebble) NewBatch() Batch {
	return &pebbleBatch{engine: p, batch: p.database.NewBatch()}
}

// NewSnapshot implements Engine.
func (p *Pebble) NewSnapshot() Snapshot {
	return &pebbleSnapshot{pebbleReader{source: p.database.NewSnapshot(), options: p.options}}
}

// Flush implements Engine.
func (p *Pebble) Flush() {
	p.options.checkError("flush", p.database.Flush())
}

// IsBacklogged implements Engine.
func (p *Pebble) IsBacklogged() bool {
	return p.backlog.isBacklogged()
}

// EstimateSize implements Engine. It counts flushed, compressed bytes, and may
// read index blocks from the disk.
func (p *Pebble) EstimateSize(span Span) uint64 {
	if span.isEmpty() {
		return 0
	}
	size, err := p.database.EstimateDiskUsage(span.getStartKey(), span.End)
	p.options.checkError("estimate size", err)
	return size
}

// pebbleReader reads the database or one of its snapshots.
type pebbleReader struct {
	source  pebble.Reader
	options *PebbleOptions
}

// Get implements Reader. An iterator that uses the bottom level's filters has
// cheaper misses, but triples the cost of recent keys: see journal/engine.md.
func (r *pebbleReader) Get(key []byte) ([]byte, bool) {
	value, closer, err := r.source.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false
	}
	r.options.checkError("get", err)
	value = append([]byte{}, value...)
	r.options.checkError("get", closer.Close())
	return value, true
}

// NewIterator implements Reader.
func (r *pebbleReader) NewIterator(span Span) Iterator {
	if span.isEmpty() {
		// Pebble does not accept inverted bounds, and treats nil as unbounded.
		span = Span{Start: firstKey, End: firstKey}
	}
	iterator, err := r.source.NewIter(&pebble.IterOptions{LowerBound: span.getStartKey(), UpperBound: span.End})
	r.options.checkError("create iterator", err)
	return &pebbleIterator{iterator: iterator, options: r.options}
}

type pebbleSnapshot struct {
	pebbleReader
}

func (s *pebbleSnapshot) Close() {
	s.options.checkError("close snapshot", s.source.Close())
}

type pebbleIterator struct {
	iterator     *pebble.Iterator
	options      *PebbleOptions
	isPositioned bool
}

func (i *pebbleIterator) Next() bool {
	var found bool
	if i.isPositioned {
		found = i.iterator.Next()
	} else {
		found = i.iterator.First()
		i.isPositioned = true
	}
	if !found {
		i.options.checkError("iterate", i.iterator.Error())
	}
	return found
}

func (i *pebbleIterator) Key() []byte { return i.iterator.Key() }

func (i *pebbleIterator) Value() []byte {
	value, err := i.iterator.ValueAndErr()
	i.options.checkError("read value", err)
	return value
}

func (i *pebbleIterator) Close() {
	i.options.checkError("close iterator", i.iterator.Close())
}

type pebbleBatch struct {
	engine *Pebble
	batch  *pebble.Batch
}

func (b *pebbleBatch) Set(key, value []byte) {
	requireKey(key)
	b.engine.options.checkError("set", b.batch.Set(key, value, nil))
}

func (b *pebbleBatch) Delete(key []byte) {
	requireKey(key)
	b.engine.options.checkError("delete", b.batch.Delete(key, nil))
}

func (b *pebbleBatch) DeleteRange(span Span) {
	if !span.isEmpty() {
		b.engine.options.checkError("delete range", b.batch.DeleteRange(span.getStartKey(), span.End, nil))
	}
}

func (b *pebbleBatch) Commit() {
	b.engine.backlog.bytesSinceFlushBegin.Add(int64(b.batch.Len()))
	// Commit detaches the contents of a very large batch.
	writes := b.batch.Reader()
	b.engine.options.checkError("commit batch", b.batch.Commit(pebble.NoSync))
	b.engine.updateValueCache(writes)
	b.engine.options.checkError("release batch", b.batch.Close())
	b.batch = nil
}

// updateValueCache applies the writes of a committed batch to the value cache.
func (p *Pebble) updateValueCache(writes batchrepr.Reader) {
	for len(writes) > 0 {
		kind, key, value, _, err := writes.Next()
		p.options.checkError("read batch", err)
		if kind == pebble.InternalKeyKindRangeDelete {
			p.values.invalidateSpan(Span{Start: key, End: value})
		} else {
			p.values.update(key, value, kind == pebble.InternalKeyKindDelete)
		}
	}
}
