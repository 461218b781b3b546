package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// stagingSyncBytes is the interval at which staged data is written back, so
// that the final sync of a file does not delay the log's syncs.
const stagingSyncBytes = 512 << 10

// pebbleIngestion writes tables that hold the new keys and range deletions for
// the old ones. Pebble's excise would be cheaper, but changes open snapshots.
type pebbleIngestion struct {
	engine    *Pebble
	validator keyValidator
	spans     []Span
	// undeletedSpans is the part of the spans that no finished file deletes.
	undeletedSpans []Span
	paths          []string
	// writer writes the last of paths. It is nil between files.
	writer *sstable.Writer
}

// NewIngestion implements Engine.
func (p *Pebble) NewIngestion(spans []Span) Ingestion {
	return &pebbleIngestion{
		engine: p, validator: keyValidator{spans: cloneSpans(spans)}, spans: cloneSpans(spans), undeletedSpans: cloneSpans(spans),
	}
}

func (i *pebbleIngestion) Add(key, value []byte) error {
	if err := i.validator.validateKey(key); err != nil {
		return err
	}
	if i.writer != nil && i.writer.Raw().EstimatedSize() >= i.engine.options.ingestionFileBytes {
		if err := i.finishFile(i.takeSpansBefore(key)); err != nil {
			return err
		}
	}
	if err := i.ensureFile(); err != nil {
		return err
	}
	return i.writer.Set(key, value)
}

// takeSpansBefore removes the part before key from undeletedSpans and returns
// it, because the files of an ingestion must not overlap. One of undeletedSpans
// contains key.
func (i *pebbleIngestion) takeSpansBefore(key []byte) []Span {
	var taken []Span
	for bytes.Compare(i.undeletedSpans[0].End, key) <= 0 {
		taken = append(taken, i.undeletedSpans[0])
		i.undeletedSpans = i.undeletedSpans[1:]
	}
	if head := (Span{Start: i.undeletedSpans[0].Start, End: bytes.Clone(key)}); !head.isEmpty() {
		taken = append(taken, head)
		i.undeletedSpans[0].Start = head.End
	}
	return taken
}

func (i *pebbleIngestion) ensureFile() error {
	if i.writer != nil {
		return nil
	}
	fileSystem := i.engine.options.fileSystem
	path := fileSystem.PathJoin(i.engine.stagingDirectory, fmt.Sprintf("%d.sst", i.engine.stagedFileCount.Add(1)))
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: stagingSyncBytes})
	i.paths = append(i.paths, path)
	i.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), i.engine.writerOptions)
	return nil
}

// finishFile adds deletions of spans to the open file, and syncs and closes
// it. A range deletion does not affect the keys in its own file.
func (i *pebbleIngestion) finishFile(spans []Span) error {
	var err error
	for _, span := range spans {
		err = errors.Join(err, i.writer.DeleteRange(span.Start, span.End))
	}
	err = errors.Join(err, i.writer.Close())
	i.writer = nil
	return err
}

func (i *pebbleIngestion) Commit() {
	options := i.engine.options
	options.checkError("stage ingestion", i.ensureFile())
	options.checkError("stage ingestion", i.finishFile(i.undeletedSpans))
	// The flush makes earlier batches durable first. It also keeps Ingest from
	// flushing a memtable that overlaps the spans, which blocks all writers.
	i.engine.Flush()
	options.checkError("ingest", i.engine.database.Ingest(context.Background(), i.paths))
	for _, span := range i.spans {
		i.engine.values.invalidateSpan(span)
	}
	i.paths = nil
}

func (i *pebbleIngestion) Discard() {
	var err error
	if i.writer != nil {
		err = i.finishFile(nil)
	}
	for _, path := range i.paths {
		err = errors.Join(err, i.engine.options.fileSystem.Remove(path))
	}
	i.paths = nil
	if err != nil {
		// OpenPebble deletes whatever remains.
		i.engine.options.Logger.Warn("cannot discard ingestion", "error", err)
	}
}
