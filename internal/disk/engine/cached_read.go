package engine

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/objstorage"
)

// errNotCached ends a read that would wait for the disk.
var errNotCached = errors.New("block is not in the page cache")

type cachedOnlyKey struct{}

// cachedOnlyContext makes the reads of a tableFile fail with errNotCached instead of waiting.
var cachedOnlyContext = context.WithValue(context.Background(), cachedOnlyKey{}, true)

// tableFile is the file of a tableReader.
type tableFile struct {
	objstorage.Readable
	descriptor uintptr
	handle     objstorage.NoopReadHandle
}

func newTableFile(readable objstorage.Readable, descriptor uintptr) *tableFile {
	disableAccessTime(descriptor)
	file := &tableFile{Readable: readable, descriptor: descriptor}
	file.handle = objstorage.MakeNoopReadHandle(file)
	return file
}

func (f *tableFile) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle { return &f.handle }

func (f *tableFile) ReadAt(ctx context.Context, data []byte, offset int64) error {
	if ctx.Value(cachedOnlyKey{}) == nil {
		return f.Readable.ReadAt(ctx, data, offset)
	}
	if !readPageCache(f.descriptor, data, offset) {
		return errNotCached
	}
	return nil
}

// Probe implements Engine. It leaves a small value in the value cache, so the table is read once.
func (p *Pebble) Probe(key []byte) (valueBytes int, isCached bool) {
	p.values.prefetchSlot(key)
	if valueBytes, isKnown := p.buffer.getValueBytes(key); isKnown {
		return valueBytes, true
	}
	isCached = true
	value, _ := p.values.get(key, func(key []byte) ([]byte, bool) {
		value, result := p.tables.lookUpKey(cachedOnlyContext, key)
		isCached = result != lookupUnsupported
		return value, result == lookupFound
	})
	return len(value), isCached
}
