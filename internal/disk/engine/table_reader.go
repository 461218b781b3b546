package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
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

// storedRow is the newest version of a key in one table, if found is set.
type storedRow struct {
	found bool
	// isExternal means that the value is in a blob file.
	isExternal bool
	trailer    pebble.InternalKeyTrailer
	// value is a copy.
	value []byte
}

// tableReader reads single keys of a table. It is safe for concurrent use, except for close.
type tableReader struct {
	// Unless isResident is set, there is no filter, and each lookup reads its part of the index.
	isResident bool
	// index is nil unless the table is resident and has point keys in columnar blocks.
	index *residentIndex
	// filter points into filterBlock.
	filter      tableFilter
	filterBlock block.BufferHandle
	// deleted holds the table's range deletions, each with its index in deletionNumbers as
	// its offset.
	deleted         deletedSpans
	deletionNumbers []pebble.SeqNum
	reader          *sstable.Reader
	// rowCount rows have rowBytes, with their values in blob files, and take dataBytes in the file.
	rowCount, rowBytes, dataBytes uint64
	residentBytes                 int64
}

// openTableReader opens the table at path, without a block cache. With isResident, it loads the index and filter.
func openTableReader(fileSystem vfs.FS, path string, info *pebble.SSTableInfo, options sstable.ReaderOptions, isResident bool) (*tableReader, error) {
	file, err := fileSystem.Open(path, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	options.CacheOpts.FileNum = info.BackingSSTNum
	table := &tableReader{isResident: isResident}
	if table.reader, err = sstable.NewReader(context.Background(), newTableFile(readable, file.Fd()), options); err != nil {
		return nil, errors.Join(err, readable.Close())
	}
	schema, err := table.loadProperties(options)
	if err := errors.Join(err, table.loadIndexAndFilter(file, readable.Size(), schema), table.loadDeletedSpans()); err != nil {
		return nil, errors.Join(err, table.close())
	}
	return table, nil
}

// loadProperties returns a nil schema unless the table's blocks are columnar.
func (t *tableReader) loadProperties(options sstable.ReaderOptions) (schema *pebble.KeySchema, err error) {
	var buffers block.BufferPool
	buffers.Init(1)
	defer buffers.Release()
	properties, err := t.reader.ReadPropertiesBlock(context.Background(), &buffers)
	t.rowCount = properties.NumEntries
	const trailerBytes = 8 // Pebble counts each key's sequence number.
	t.rowBytes, t.dataBytes = properties.RawKeySize+properties.RawValueSize-min(trailerBytes*properties.NumEntries, properties.RawKeySize), properties.DataSize
	return options.KeySchemas[properties.KeySchemaName], err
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
	var blockBytes uint64
	if t.index != nil {
		blockBytes = t.index.measureBlocks(span, t.dataBytes)
	} else {
		blockBytes, err = t.reader.EstimateDiskUsage(span.getStartKey(), span.End, sstable.NoReadEnv)
	}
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

func (t *tableReader) loadIndexAndFilter(file vfs.File, fileBytes int64, schema *pebble.KeySchema) error {
	if !t.isResident {
		return nil
	}
	// They follow the data blocks, and would otherwise take one disk read per 4 KiB.
	_ = file.Prefetch(int64(t.dataBytes), fileBytes-int64(t.dataBytes)) // only a hint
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
		t.filter, err = parseTableFilter(t.filterBlock.BlockData())
		t.residentBytes = int64(len(t.filterBlock.BlockData()))
	}
	if err == nil && schema != nil && layout.Format.BlockColumnar() {
		if t.index, err = loadResidentIndex(t.reader.BlockReader(), layout, schema); err == nil {
			t.residentBytes += int64(len(t.index.blocks.nodes))
		}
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
	if t.filterBlock.Release(); t.index != nil {
		t.index.close()
	}
	return t.reader.Close()
}

// lookUpKey returns a copy of the value of key if the result is lookupFound. mayContain is the filter's answer.
func (t *tableReader) lookUpKey(ctx context.Context, key []byte, mayContain bool, pool scratchPool) (value []byte, result lookupResult, err error) {
	var deletionNumber pebble.SeqNum
	if span := t.deleted.findSpan(key); span != nil {
		result, deletionNumber = lookupAbsent, t.deletionNumbers[span.offset]
	}
	if !mayContain {
		return nil, result, nil
	}
	scratch := pool.acquireScratch()
	defer pool.releaseScratch(scratch)
	var row storedRow
	if t.index != nil {
		row, err = t.index.readRow(ctx, key, scratch)
	} else {
		row, err = t.readRowWithIterator(ctx, key, &scratch.buffers)
	}
	// In an ingested table all sequence numbers are 0, so its deletions spare its own keys.
	if err != nil || !row.found || row.trailer.SeqNum() < deletionNumber {
		return nil, result, err
	}
	switch row.trailer.Kind() {
	case pebble.InternalKeyKindSet, pebble.InternalKeyKindSetWithDelete:
		if row.isExternal {
			return nil, lookupUnsupported, nil
		}
		return row.value, lookupFound, nil
	case pebble.InternalKeyKindDelete, pebble.InternalKeyKindDeleteSized:
		return nil, lookupAbsent, nil
	}
	return nil, result, fmt.Errorf("key %q has kind %v, expected a value or a deletion", key, row.trailer.Kind())
}

func (t *tableReader) readRowWithIterator(ctx context.Context, key []byte, buffers *block.BufferPool) (row storedRow, err error) {
	options, blobBytes := t.makeIteratorOptions(buffers), 0
	options.BlobContext.BlobHandleFn = makeLengthRecorder(&blobBytes, options.BlobContext.BlobHandleFn)
	iterator, err := t.reader.NewPointIter(ctx, options)
	if err != nil {
		return row, err
	}
	if next := iterator.SeekGE(key, 0); next != nil && bytes.Equal(next.K.UserKey, key) {
		var value []byte
		value, _, err = next.Value(nil)
		row = storedRow{true, blobBytes > 0, next.K.Trailer, append([]byte{}, value...)}
	}
	return row, errors.Join(err, iterator.Close())
}
