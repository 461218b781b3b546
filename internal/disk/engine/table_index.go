package engine

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"runtime"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxOpenedTableCount bounds the tables that one refresh opens, since a flush waits for it.
// It covers the tables of a flush, which come first.
const maxOpenedTableCount = 64

// indexedTable is a table's key range, and its reader or nil.
type indexedTable struct {
	// filter and hasDeletedSpans repeat fields of reader, so that a lookup need not load those.
	filter          tableFilter
	hasDeletedSpans bool
	Span
	reader    *tableReader
	fileBytes uint64
}

// tableSet is the tables of the database at one time.
type tableSet struct {
	// mutex is held for reading during a lookup, and for writing once the set is replaced.
	mutex sync.RWMutex
	// layers is newest first. The tables of each ascend, and are disjoint.
	layers [][]indexedTable
	// intervals divides the keys at the ends of all tables. It maps each interval to the part of
	// candidates with the tables that overlap it, newest first, so one search serves all layers.
	intervals  separatorTree
	candidates []*indexedTable
}

// tableIndex answers point reads from the database's tables, with one probe of a filter
// per layer and one read of a file. Pebble's Get opens an iterator on each layer, ignores the
// last one's filters, and passes data blocks through a cache whose evictions cost more than
// the read. See journal/storage-cost.md. It is safe for concurrent use.
//
// Invariant: every write to the database is flushed and followed by refresh before anything
// relies on it. Compactions change no value, and an open file outlives its deletion, so
// the set may lag behind them.
type tableIndex struct {
	database      *pebble.DB
	directory     string
	fileSystem    vfs.FS
	options       *PebbleOptions
	readerOptions sstable.ReaderOptions
	scratches     scratchPool
	current       atomic.Pointer[tableSet]
	residentBytes atomic.Int64

	// mutex serializes refresh, and guards readers.
	mutex   sync.Mutex
	readers map[pebble.TableNum]*tableReader
}

func newTableIndex(database *pebble.DB, directory string, databaseOptions *pebble.Options, options *PebbleOptions) *tableIndex {
	index := &tableIndex{
		database: database, directory: directory, fileSystem: databaseOptions.FS, options: options,
		readerOptions: databaseOptions.MakeReaderOptions(), scratches: make(scratchPool, runtime.GOMAXPROCS(0)),
	}
	// A block.Reader calls it after a slow read, and has no default.
	index.readerOptions.LoggerAndTracer = pebbleLogger{options}
	index.current.Store(&tableSet{})
	return index
}

// close requires that no other call runs or follows.
func (x *tableIndex) close() {
	x.replaceSet(&tableSet{}, nil)
	for len(x.scratches) > 0 {
		(<-x.scratches).buffers.Release()
	}
}

// acquireSet returns the current set, locked for reading.
func (x *tableIndex) acquireSet() *tableSet {
	for {
		if set := x.current.Load(); set.mutex.TryRLock() {
			return set
		}
	}
}

// estimateSize returns about how many bytes of keys and values the tables hold in span.
func (x *tableIndex) estimateSize(span Span) (byteCount uint64) {
	set := x.acquireSet()
	defer set.mutex.RUnlock()
	for _, layer := range set.layers {
		for _, table := range layer[countTablesBefore(layer, span.Start):] {
			isInside := bytes.Compare(span.Start, table.Start) <= 0 && bytes.Compare(table.End, span.End) <= 0
			if bytes.Compare(table.Start, span.End) >= 0 {
				break
			}
			switch {
			case table.reader == nil && isInside:
				byteCount += table.fileBytes
			case table.reader == nil:
			case isInside:
				byteCount += table.reader.rowBytes
			default:
				tableBytes, err := table.reader.estimateSize(span)
				x.options.checkError("estimate size", err)
				byteCount += tableBytes
			}
		}
	}
	return byteCount
}

// sampleDeletions returns the range deletions of a table, and a sample of its deleted keys
// that includes the first and the last. It reads the whole file.
func (x *tableIndex) sampleDeletions(info *pebble.SSTableInfo) ([][]byte, deletedSpans, error) {
	reader, err := openTableReader(x.fileSystem, x.getPath(info), info, x.readerOptions, false)
	if err != nil {
		return nil, nil, err
	}
	keys, err := reader.sampleDeletedKeys(getTableSpan(info))
	return keys, reader.deleted, errors.Join(err, reader.close())
}

func (x *tableIndex) getPath(info *pebble.SSTableInfo) string {
	return x.fileSystem.PathJoin(x.directory, info.BackingSSTNum.String()+".sst")
}

// candidateTable is a table whose range may contain a key, and that key's line of its filter.
type candidateTable struct {
	table *indexedTable
	line  filterLine
}

// prefetchFilterLines loads all lines at once. Each may lie across two cache lines.
//
//go:noinline
func prefetchFilterLines(candidates []candidateTable) (sum byte) {
	for _, candidate := range candidates {
		if line := candidate.line; line != nil {
			sum += line[0] + line[len(line)-1]
		}
	}
	return sum
}

// lookUpKey returns a copy of the value of key if the result is lookupFound.
func (x *tableIndex) lookUpKey(ctx context.Context, key []byte) (value []byte, result lookupResult) {
	set := x.acquireSet()
	defer set.mutex.RUnlock()
	const usualLayerCount = 48
	interval, _ := set.intervals.seekKey(key)
	hash, candidates := hashFilterKey(key), make([]candidateTable, 0, usualLayerCount)
	for _, table := range set.candidates[interval.offset:][:interval.length] {
		candidates = append(candidates, candidateTable{table, table.filter.selectLine(hash)})
	}
	prefetchFilterLines(candidates)
	for _, candidate := range candidates {
		table := candidate.table
		mayContain := table.filter.mayContain(candidate.line, hash)
		if !mayContain && !table.hasDeletedSpans || bytes.Compare(key, table.Start) < 0 || bytes.Compare(key, table.End) >= 0 {
			continue
		}
		if table.reader == nil {
			return nil, lookupUnsupported
		}
		value, result, err := table.reader.lookUpKey(ctx, key, mayContain, x.scratches)
		if errors.Is(err, errNotCached) {
			return nil, lookupUnsupported
		}
		x.options.checkError("get", err)
		if result != lookupContinues {
			return value, result
		}
	}
	return nil, lookupAbsent
}

// buildIntervals follows the last change of layers.
func (s *tableSet) buildIntervals() {
	var ends [][]byte
	for _, layer := range s.layers {
		for _, table := range layer {
			ends = append(ends, table.End)
		}
	}
	slices.SortFunc(ends, bytes.Compare)
	var builder separatorTreeBuilder
	remaining, previousEnd := slices.Clone(s.layers), []byte(nil)
	for _, end := range slices.CompactFunc(ends, bytes.Equal) {
		offset := len(s.candidates)
		for index, layer := range remaining {
			if len(layer) > 0 && bytes.Equal(layer[0].End, previousEnd) {
				layer = layer[1:]
				remaining[index] = layer
			}
			// An interval includes its end, at which a second table of the layer may start.
			for ; len(layer) > 0 && bytes.Compare(layer[0].Start, end) <= 0; layer = layer[1:] {
				s.candidates = append(s.candidates, &layer[0])
			}
		}
		builder.addEntry(end, extent{uint64(offset), uint64(len(s.candidates) - offset)})
		previousEnd = end
	}
	s.intervals = builder.finishTree()
}

func countTablesBefore(layer []indexedTable, key []byte) int {
	return sort.Search(len(layer), func(index int) bool { return bytes.Compare(layer[index].End, key) > 0 })
}

// refresh adopts the database's current tables. The newest ones get the memory and the
// descriptors, if not all fit. It reports whether another call would open more.
func (x *tableIndex) refresh() (hasMore bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	levels, err := x.database.SSTables()
	x.options.checkError("list tables", err)
	// Level 0 is ordered by age, and each other level by key.
	slices.Reverse(levels[0])
	set, readers := &tableSet{}, map[pebble.TableNum]*tableReader{}
	var residentBytes int64
	openedCount := 0
	for level, infos := range levels {
		firstLayer := len(set.layers)
		for index := range infos {
			info, reader := &infos[index], x.readers[infos[index].FileNum]
			isResident := residentBytes < x.options.CacheBytes/indexDivisor
			switch {
			case info.Virtual || len(readers) >= x.options.OpenFileCount-x.options.getPebbleFileCount():
				reader = nil
			case reader != nil && reader.isResident == isResident:
			case openedCount == maxOpenedTableCount:
				hasMore = true
			default:
				reader = x.openReader(info, isResident)
				openedCount++
			}
			table := indexedTable{Span: getTableSpan(info), reader: reader, fileBytes: info.Size}
			if reader != nil {
				readers[info.FileNum] = reader
				residentBytes += reader.residentBytes
				table.filter, table.hasDeletedSpans = reader.filter, len(reader.deleted) > 0
			}
			if level > 0 && index > 0 {
				set.layers[firstLayer] = append(set.layers[firstLayer], table)
			} else {
				set.insertTable(table, firstLayer)
			}
		}
	}
	set.buildIntervals()
	x.residentBytes.Store(residentBytes)
	x.replaceSet(set, readers)
	return hasMore
}

func getTableSpan(info *pebble.SSTableInfo) Span {
	if info.Largest.IsExclusiveSentinel() {
		return Span{info.Smallest.UserKey, info.Largest.UserKey}
	}
	return Span{info.Smallest.UserKey, append(slices.Clip(info.Largest.UserKey), 0)}
}

// insertTable adds table, which is older than all others, behind those that it overlaps
// and not before firstLayer.
func (s *tableSet) insertTable(table indexedTable, firstLayer int) {
	target := len(s.layers)
	for ; target > firstLayer; target-- {
		layer := s.layers[target-1]
		if index := countTablesBefore(layer, table.Start); index < len(layer) && bytes.Compare(layer[index].Start, table.End) < 0 {
			break
		}
	}
	if target == len(s.layers) {
		s.layers = append(s.layers, nil)
	}
	s.layers[target] = slices.Insert(s.layers[target], countTablesBefore(s.layers[target], table.Start), table)
}

// openReader returns nil if a compaction has deleted the table, and so causes another refresh.
func (x *tableIndex) openReader(info *pebble.SSTableInfo, isResident bool) *tableReader {
	reader, err := openTableReader(x.fileSystem, x.getPath(info), info, x.readerOptions, isResident)
	if !errors.Is(err, fs.ErrNotExist) {
		x.options.checkError("open "+x.getPath(info), err)
	}
	return reader
}

func (x *tableIndex) replaceSet(set *tableSet, readers map[pebble.TableNum]*tableReader) {
	// This waits for the lookups in the old set, and refuses later ones.
	x.current.Swap(set).mutex.Lock()
	for number, reader := range x.readers {
		if readers[number] != reader {
			x.options.checkError("close table", reader.close())
		}
	}
	x.readers = readers
}
