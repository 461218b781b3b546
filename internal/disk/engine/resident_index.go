package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"

	"github.com/handoffdb/handoffdb/internal/util/hardware"
)

// maxPrefetchedIndexBytes is twice the usual size of an index block. A binary search of a larger
// one visits too few of its cache lines to load them all.
const maxPrefetchedIndexBytes = 8 << 10

// residentIndex finds a key's data block in a table whose index blocks stay in memory. An iterator
// would look up each block in the cache, and miss the CPU's cache at each step of its searches.
type residentIndex struct {
	// root has one row per leaf. It is unused if the table has one level of index.
	root   indexBlock
	leaves []indexBlock
	// dataBlocks verifies checksums and decompresses, but has no cache.
	dataBlocks block.Reader
	schema     *colblk.KeySchema
	// decodeBlock is bound once, to spare an allocation.
	decodeBlock func(*block.Metadata, []byte) error
}

type indexBlock struct {
	decoder colblk.IndexBlockDecoder
	// data belongs to buffer.
	data   []byte
	buffer block.BufferHandle
}

// loadResidentIndex requires a columnar table, and returns an index that must be closed even after an error.
func loadResidentIndex(reader *sstable.Reader, layout *sstable.Layout, schema *colblk.KeySchema, options block.ReaderOptions) (*residentIndex, error) {
	x := &residentIndex{leaves: make([]indexBlock, len(layout.Index)), schema: schema}
	x.decodeBlock = func(metadata *block.Metadata, data []byte) error {
		return colblk.InitDataBlockMetadata(schema, metadata, data)
	}
	source := reader.BlockReader()
	options.CacheOpts.CacheHandle = nil
	x.dataBlocks.Init(source.Readable(), options, source.ChecksumType())
	var err error
	if len(x.leaves) > 1 {
		err = x.root.loadBlock(source, layout.TopIndex)
	}
	for index, handle := range layout.Index {
		err = errors.Join(err, x.leaves[index].loadBlock(source, handle))
	}
	if err == nil && len(x.leaves) == 0 {
		err = fmt.Errorf("table %s has no index block", source.FileNum())
	}
	return x, err
}

func (b *indexBlock) loadBlock(source *block.Reader, handle block.Handle) (err error) {
	if b.buffer, err = source.Read(context.Background(), block.NoReadEnv, nil, handle, blockkind.SSTableIndex, colblk.InitIndexBlockMetadata); err == nil {
		b.data = b.buffer.BlockData()
		b.decoder.Init(b.data)
	}
	return err
}

func (x *residentIndex) close() {
	x.root.buffer.Release()
	for index := range x.leaves {
		x.leaves[index].buffer.Release()
	}
}

// seekKey moves iterator to the row of the only block that can hold the newest version of key, if there is one.
func (b *indexBlock) seekKey(iterator *colblk.IndexIter, key []byte) (found bool) {
	if len(b.data) <= maxPrefetchedIndexBytes {
		hardware.PrefetchBytes(b.data)
	}
	iterator.InitWithDecoder(pebble.DefaultComparer, &b.decoder, sstable.NoTransforms)
	return iterator.SeekGE(key)
}

// readRow reads one data block at most.
func (x *residentIndex) readRow(ctx context.Context, key []byte, scratch *lookupScratch) (row storedRow, err error) {
	leaf := &x.leaves[0]
	if len(x.leaves) > 1 {
		if !x.root.seekKey(&scratch.index, key) {
			return row, nil
		}
		leaf = &x.leaves[scratch.index.RowIndex()]
	}
	if !leaf.seekKey(&scratch.index, key) {
		return row, nil
	}
	handle, err := scratch.index.BlockHandleWithProperties()
	if err != nil {
		return row, err
	}
	buffer, err := x.dataBlocks.Read(ctx, block.ReadEnv{BufferPool: &scratch.buffers}, nil, handle.Handle, blockkind.SSTableData, x.decodeBlock)
	if err != nil {
		return row, err
	}
	scratch.isExternal = false
	scratch.rows.InitOnce(x.schema, pebble.DefaultComparer, scratch.externalValues)
	if err = scratch.rows.InitHandle(pebble.DefaultComparer, buffer, sstable.NoTransforms); err == nil {
		if next := scratch.rows.SeekGE(key, 0); next != nil && bytes.Equal(next.K.UserKey, key) {
			row = storedRow{true, scratch.isExternal, next.K.Trailer, append([]byte{}, next.V.InPlaceValue()...)}
		}
	}
	return row, errors.Join(err, scratch.rows.Close())
}
