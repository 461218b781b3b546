package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// lookupResult is what one table, or all of them, know about a key.
type lookupResult int

const (
	// lookupContinues leaves the key to older tables.
	lookupContinues lookupResult = iota
	lookupFound
	lookupAbsent
	// lookupUnsupported leaves the key to Pebble's Get, or to a read that may wait.
	lookupUnsupported
)

// blockPools keeps the buffers of finished lookups. They come from malloc, whose single
// arena all event loops would share, and a sync.Pool would leak them.
type blockPools chan *block.BufferPool

func (p blockPools) acquirePool() *block.BufferPool {
	select {
	case pool := <-p:
		return pool
	default:
		// A lookup holds up to two index blocks, a compressed block and its content.
		const bufferCount = 4
		pool := &block.BufferPool{}
		pool.Init(bufferCount)
		return pool
	}
}

func (p blockPools) releasePool(pool *block.BufferPool) {
	select {
	case p <- pool:
	default:
		pool.Release()
	}
}

// tableReader reads single keys of a table. It is safe for concurrent use, except for close.
type tableReader struct {
	// Unless isResident is set, filter is nil, and each lookup reads its part of the index.
	isResident bool
	// filter points into filterBlock.
	filter      []byte
	filterBlock block.BufferHandle
	// deleted holds the table's range deletions, each with its index in deletionNumbers as
	// its offset.
	deleted         deletedSpans
	deletionNumbers []pebble.SeqNum
	reader          *sstable.Reader
	options         sstable.ReaderOptions
	// rowCount rows have rowBytes, with their values in blob files, and take dataBytes in the file.
	rowCount, rowBytes, dataBytes uint64
	residentBytes                 int64
}

// openTableReader opens the table at path. With isResident, it loads the index and filter
// into metadata, which must never evict them, and which nothing else changes meanwhile.
func openTableReader(fileSystem vfs.FS, path string, info *pebble.SSTableInfo, options sstable.ReaderOptions, metadata *pebble.Cache, isResident bool) (*tableReader, error) {
	file, err := fileSystem.Open(path, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	options.CacheOpts.CacheHandle, options.CacheOpts.FileNum = metadata.NewHandle(), info.BackingSSTNum
	table := &tableReader{isResident: isResident, options: options}
	if table.reader, err = sstable.NewReader(context.Background(), newTableFile(readable, file.Fd()), options); err != nil {
		options.CacheOpts.CacheHandle.Close()
		return nil, errors.Join(err, readable.Close())
	}
	previousBytes := metadata.Size()
	if err := errors.Join(table.loadSizes(), table.loadIndexAndFilter(file, readable.Size()), table.loadDeletedSpans()); err != nil {
		return nil, errors.Join(err, table.close())
	}
	table.residentBytes = metadata.Size() - previousBytes
	return table, nil
}

func (t *tableReader) loadSizes() error {
	var buffers block.BufferPool
	buffers.Init(1)
	defer buffers.Release()
	properties, err := t.reader.ReadPropertiesBlock(context.Background(), &buffers)
	t.rowCount = properties.NumEntries
	const trailerBytes = 8 // Pebble counts each key's sequence number.
	t.rowBytes, t.dataBytes = properties.RawKeySize+properties.RawValueSize-min(trailerBytes*properties.NumEntries, properties.RawKeySize), properties.DataSize
	return err
}

// estimateSize spreads rowBytes evenly over the table's blocks. One block may refer to many
// megabytes in blob files, so it reads a table of mostly such rows instead.
func (t *tableReader) estimateSize(span Span) (byteCount uint64, err error) {
	if !t.reader.Attributes.Has(sstable.AttributePointKeys) {
		return 0, nil
	}
	if t.reader.Attributes.Has(sstable.AttributeBlobValues) && t.rowBytes > t.rowCount*separatedValueBytes/4 {
		err = t.visitRows(span, func(key []byte, _ pebble.InternalKeyKind, valueBytes int) { byteCount += uint64(len(key) + valueBytes) })
		return byteCount, err
	}
	blockBytes, err := t.reader.EstimateDiskUsage(span.getStartKey(), span.End, sstable.NoReadEnv)
	return uint64(float64(t.rowBytes) * min(float64(blockBytes)/float64(max(t.dataBytes, 1)), 1)), err
}

// visitRows calls visit with each version of each key in span. It reads no blob file.
func (t *tableReader) visitRows(span Span, visit func(key []byte, kind pebble.InternalKeyKind, valueBytes int)) error {
	var buffers block.BufferPool
	buffers.Init(1)
	defer buffers.Release()
	var blobBytes int
	options := t.makeIteratorOptions(&buffers)
	options.Upper, options.BlobContext.BlobHandleFn = span.End, makeLengthRecorder(&blobBytes, options.BlobContext.BlobHandleFn)
	iterator, err := t.reader.NewPointIter(context.Background(), options)
	if err != nil {
		return err
	}
	for row := iterator.SeekGE(span.getStartKey(), 0); row != nil; row = iterator.Next() {
		visit(row.K.UserKey, row.Kind(), row.V.Len()+blobBytes)
		blobBytes = 0
	}
	return iterator.Close()
}

// makeLengthRecorder returns a function that replaces a value in a blob file by an empty one,
// and sets length. The second parameter only supplies a type that Pebble does not export.
func makeLengthRecorder[Value any](length *int, _ func(blob.InlineHandlePreface, []byte) Value) func(blob.InlineHandlePreface, []byte) Value {
	return func(preface blob.InlineHandlePreface, _ []byte) (empty Value) {
		*length = int(preface.ValueLen)
		return empty
	}
}

// makeIteratorOptions lets an iterator find the index in the cache, but add no block to it.
func (t *tableReader) makeIteratorOptions(buffers *block.BufferPool) sstable.IterOptions {
	return sstable.IterOptions{
		FilterBlockSizeLimit: sstable.NeverUseFilterBlock,
		Env:                  sstable.ReadEnv{Block: block.ReadEnv{BufferPool: buffers}},
		ReaderProvider:       sstable.MakeTrivialReaderProvider(t.reader),
	}
}

func (t *tableReader) sampleDeletedKeys(span Span) (keys [][]byte, err error) {
	var lastKey []byte
	deletionCount := 0
	err = t.visitRows(span, func(key []byte, kind pebble.InternalKeyKind, _ int) {
		if kind != pebble.InternalKeyKindDelete {
			return
		}
		// Each kind of data begins and ends its own sample.
		if len(lastKey) > 0 && lastKey[0] != key[0] {
			keys, deletionCount = append(keys, bytes.Clone(lastKey)), 0
		}
		if lastKey = append(lastKey[:0], key...); deletionCount%deletionSampleInterval == 0 {
			keys = append(keys, bytes.Clone(key))
		}
		deletionCount++
	})
	if deletionCount > 0 {
		keys = append(keys, lastKey)
	}
	return keys, err
}

func (t *tableReader) loadIndexAndFilter(file vfs.File, fileBytes int64) error {
	if !t.isResident {
		return nil
	}
	// They follow the data blocks, and would otherwise take one disk read per 4 KiB.
	_ = file.Prefetch(int64(t.dataBytes), fileBytes-int64(t.dataBytes)) // only a hint
	// Layout reads every index block through the cache.
	layout, err := t.reader.Layout()
	if err != nil {
		return err
	}
	if len(layout.Filter) == 0 {
		return nil // The table has only range deletions.
	}
	t.filterBlock, err = t.reader.BlockReader().Read(context.Background(), block.NoReadEnv, nil, layout.Filter[0].Handle, blockkind.Filter,
		func(*block.Metadata, []byte) error { return nil })
	if err == nil {
		t.filter = t.filterBlock.BlockData()
	}
	return err
}

func (t *tableReader) loadDeletedSpans() error {
	iterator, err := t.reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if iterator == nil {
		return err
	}
	defer iterator.Close()
	span, err := iterator.First()
	for ; span != nil; span, err = iterator.Next() {
		t.deleted = append(t.deleted, deletedSpan{Span{span.Start, span.End}.clone(), uint32(len(t.deleted))})
		t.deletionNumbers = append(t.deletionNumbers, span.LargestSeqNum())
	}
	return err
}

func (t *tableReader) close() error {
	t.filterBlock.Release()
	err := t.reader.Close()
	t.options.CacheOpts.CacheHandle.EvictFile(t.options.CacheOpts.FileNum)
	t.options.CacheOpts.CacheHandle.Close()
	return err
}

// lookUpKey returns a copy of the value of key if the result is lookupFound.
func (t *tableReader) lookUpKey(ctx context.Context, key []byte, pools blockPools) (value []byte, result lookupResult, err error) {
	var deletionNumber pebble.SeqNum
	if span := t.deleted.findSpan(key); span != nil {
		result, deletionNumber = lookupAbsent, t.deletionNumbers[span.offset]
	}
	if t.filter != nil && !bloom.FilterPolicy(bloomBitsPerKey).MayContain(pebble.TableFilter, t.filter, key) {
		return nil, result, nil
	}
	buffers := pools.acquirePool()
	defer pools.releasePool(buffers)
	options := t.makeIteratorOptions(buffers)
	var blobBytes *int
	if t.reader.Attributes.Has(sstable.AttributeBlobValues) {
		blobBytes = new(int)
		options.BlobContext.BlobHandleFn = makeLengthRecorder(blobBytes, options.BlobContext.BlobHandleFn)
	}
	iterator, err := t.reader.NewPointIter(ctx, options)
	if err != nil {
		return nil, result, err
	}
	// In an ingested table all sequence numbers are 0, so its deletions spare its own keys.
	if row := iterator.SeekGE(key, 0); row != nil && bytes.Equal(row.K.UserKey, key) && row.SeqNum() >= deletionNumber {
		switch row.Kind() {
		case pebble.InternalKeyKindSet, pebble.InternalKeyKindSetWithDelete:
			value, _, err = row.Value(nil)
			value, result = append([]byte{}, value...), lookupFound
			if blobBytes != nil && *blobBytes > 0 {
				value, result = nil, lookupUnsupported
			}
		case pebble.InternalKeyKindDelete, pebble.InternalKeyKindDeleteSized:
			result = lookupAbsent
		default:
			err = fmt.Errorf("key %q has kind %v, expected a value or a deletion", key, row.Kind())
		}
	}
	return value, result, errors.Join(err, iterator.Close())
}
