package engine

import (
	"bytes"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// residentIndex finds a key's data block in memory. It takes less than half the size of the table's own
// index blocks, which have each key in full.
type residentIndex struct {
	// blocks holds the extent of each data block with its trailer. Its nodes lie in memory, outside Go's heap.
	blocks separatorTree
	memory block.Value
	// source verifies checksums and decompresses, but has no cache.
	source block.Reader
	schema *colblk.KeySchema
	// decodeBlock is bound once, to spare an allocation.
	decodeBlock func(*block.Metadata, []byte) error
}

// loadResidentIndex requires a columnar table.
func loadResidentIndex(source *block.Reader, layout *sstable.Layout, schema *colblk.KeySchema) (*residentIndex, error) {
	var builder separatorTreeBuilder
	for _, handle := range layout.Index {
		if err := copyIndexBlock(source, handle, &builder); err != nil {
			return nil, err
		}
	}
	x := &residentIndex{blocks: builder.finishTree(), source: *source, schema: schema}
	x.memory = block.Alloc(len(x.blocks.nodes), nil)
	x.blocks.nodes = append(x.memory.BlockData()[:0], x.blocks.nodes...)
	x.decodeBlock = func(metadata *block.Metadata, data []byte) error {
		return colblk.InitDataBlockMetadata(schema, metadata, data)
	}
	return x, nil
}

func copyIndexBlock(source *block.Reader, handle block.Handle, builder *separatorTreeBuilder) error {
	buffer, err := source.Read(context.Background(), block.NoReadEnv, nil, handle, blockkind.SSTableIndex, colblk.InitIndexBlockMetadata)
	if err != nil {
		return err
	}
	var iterator colblk.IndexIter
	err = iterator.InitHandle(pebble.DefaultComparer, buffer, sstable.NoTransforms)
	for hasRow := err == nil && iterator.First(); hasRow && err == nil; hasRow = iterator.Next() {
		var data block.HandleWithProperties
		data, err = iterator.BlockHandleWithProperties()
		builder.addEntry(iterator.Separator(), extent{data.Offset, data.Length + block.TrailerLen})
	}
	return errors.Join(err, iterator.Close())
}

func (x *residentIndex) close() { x.memory.Release() }

// measureBlocks returns the size of the data blocks that may have keys of span. All end at dataBytes.
func (x *residentIndex) measureBlocks(span Span, dataBytes uint64) uint64 {
	first, found := x.blocks.seekKey(span.Start)
	if !found {
		return 0
	}
	if last, found := x.blocks.seekKey(span.End); found {
		return last.offset + last.length - first.offset
	}
	return dataBytes - first.offset
}

// readRow reads the only data block that can hold the newest version of key, if there is one.
func (x *residentIndex) readRow(ctx context.Context, key []byte, scratch *lookupScratch) (row storedRow, err error) {
	target, found := x.blocks.seekKey(key)
	if !found {
		return row, nil
	}
	handle := block.Handle{Offset: target.offset, Length: target.length - block.TrailerLen}
	buffer, err := x.source.Read(ctx, block.ReadEnv{BufferPool: &scratch.buffers}, nil, handle, blockkind.SSTableData, x.decodeBlock)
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
