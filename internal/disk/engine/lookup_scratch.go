package engine

import (
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// lookupScratch is the memory of one lookup in a table.
type lookupScratch struct {
	buffers block.BufferPool
	rows    colblk.DataBlockIter
	// externalValues sets isExternal when rows reaches a value outside its block.
	externalValues block.GetInternalValueForPrefixAndValueHandler
	isExternal     bool
}

// externalValueRecorder replaces a value outside its block by an empty one.
type externalValueRecorder[Value any] struct{ isExternal *bool }

func (r externalValueRecorder[Value]) GetInternalValueForPrefixAndValueHandle([]byte) (empty Value) {
	*r.isExternal = true
	return empty
}

// makeExternalValueRecorder takes from its second parameter only a type that Pebble does not export.
func makeExternalValueRecorder[Value any](isExternal *bool, _ func(blob.InlineHandlePreface, []byte) Value) externalValueRecorder[Value] {
	return externalValueRecorder[Value]{isExternal}
}

// scratchPool keeps the memory of finished lookups. Its buffers come from malloc, whose single
// arena all event loops would share, and a sync.Pool would leak them.
type scratchPool chan *lookupScratch

func (p scratchPool) acquireScratch() *lookupScratch {
	select {
	case scratch := <-p:
		return scratch
	default:
		// A lookup holds up to two index blocks, a compressed block and its content.
		const bufferCount = 4
		scratch := &lookupScratch{}
		scratch.buffers.Init(bufferCount)
		scratch.externalValues = makeExternalValueRecorder(&scratch.isExternal, sstable.TableBlobContext{}.BlobHandleFn)
		return scratch
	}
}

func (p scratchPool) releaseScratch(scratch *lookupScratch) {
	select {
	case p <- scratch:
	default:
		scratch.buffers.Release()
	}
}
