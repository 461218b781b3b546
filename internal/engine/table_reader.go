package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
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
	// lookupUnsupported leaves the key to Pebble's Get.
	lookupUnsupported
)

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
	// rowBytes of keys and values, those in blob files included, take dataBytes in the file.
	rowBytes, dataBytes uint64
	residentBytes       int64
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
	if table.reader, err = sstable.NewReader(context.Background(), readable, options); err != nil {
		options.CacheOpts.CacheHandle.Close()
		return nil, errors.Join(err, readable.Close())
	}
	previousBytes := metadata.Size()
	if err := errors.Join(table.loadSizes(), table.loadIndexAndFilter(), table.loadDeletedSpans()); err != nil {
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
	const trailerBytes = 8 // Pebble counts each key's sequence number.
	t.rowBytes, t.dataBytes = properties.RawKeySize+properties.RawValueSize-min(trailerBytes*properties.NumEntries, properties.RawKeySize), properties.DataSize
	return err
}

// estimateSize spreads rowBytes evenly over the table's blocks.
func (t *tableReader) estimateSize(span Span) (uint64, error) {
	if !t.reader.Attributes.Has(sstable.AttributePointKeys) {
		return 0, nil
	}
	blockBytes, err := t.reader.EstimateDiskUsage(span.getStartKey(), span.End, sstable.NoReadEnv)
	return uint64(float64(t.rowBytes) * min(float64(blockBytes)/float64(max(t.dataBytes, 1)), 1)), err
}

func (t *tableReader) sampleDeletedKeys() (keys [][]byte, err error) {
	// This context leaves values in their blob files.
	iterator, err := t.reader.NewIter(sstable.NoTransforms, nil, nil, sstable.DebugHandlesBlobContext)
	if err != nil {
		return nil, err
	}
	var lastKey []byte
	deletionCount := 0
	for row := iterator.First(); row != nil; row = iterator.Next() {
		if row.Kind() != pebble.InternalKeyKindDelete {
			continue
		}
		// Each kind of data begins and ends its own sample.
		if len(lastKey) > 0 && lastKey[0] != row.K.UserKey[0] {
			keys, deletionCount = append(keys, bytes.Clone(lastKey)), 0
		}
		if lastKey = append(lastKey[:0], row.K.UserKey...); deletionCount%deletionSampleInterval == 0 {
			keys = append(keys, bytes.Clone(lastKey))
		}
		deletionCount++
	}
	if deletionCount > 0 {
		keys = append(keys, lastKey)
	}
	return keys, iterator.Close()
}

func (t *tableReader) loadIndexAndFilter() error {
	if !t.isResident {
		return nil
	}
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
func (t *tableReader) lookUpKey(key []byte) (value []byte, result lookupResult, err error) {
	var deletionNumber pebble.SeqNum
	if span := t.deleted.findSpan(key); span != nil {
		result, deletionNumber = lookupAbsent, t.deletionNumbers[span.offset]
	}
	if t.filter != nil && !bloom.FilterPolicy(bloomBitsPerKey).MayContain(pebble.TableFilter, t.filter, key) {
		return nil, result, nil
	}
	if t.reader.Attributes.Has(sstable.AttributeBlobValues) {
		return nil, lookupUnsupported, nil
	}
	// With a pool, the iterator finds the index in the cache but adds no data block to it.
	var buffers block.BufferPool
	buffers.Init(1)
	defer buffers.Release()
	iterator, err := t.reader.NewPointIter(context.Background(), sstable.IterOptions{
		FilterBlockSizeLimit: sstable.NeverUseFilterBlock,
		Env:                  sstable.ReadEnv{Block: block.ReadEnv{BufferPool: &buffers}},
		ReaderProvider:       sstable.MakeTrivialReaderProvider(t.reader),
	})
	if err != nil {
		return nil, result, err
	}
	// In an ingested table all sequence numbers are 0, so its deletions spare its own keys.
	if row := iterator.SeekGE(key, 0); row != nil && bytes.Equal(row.K.UserKey, key) && row.SeqNum() >= deletionNumber {
		switch row.Kind() {
		case pebble.InternalKeyKindSet, pebble.InternalKeyKindSetWithDelete:
			value, _, err = row.Value(nil)
			value, result = append([]byte{}, value...), lookupFound
		case pebble.InternalKeyKindDelete, pebble.InternalKeyKindDeleteSized:
			result = lookupAbsent
		default:
			err = fmt.Errorf("key %q has kind %v, expected a value or a deletion", key, row.Kind())
		}
	}
	return value, result, errors.Join(err, iterator.Close())
}
