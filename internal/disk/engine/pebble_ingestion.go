package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/handoffdb/handoffdb/internal/disk/volume"
)

// stagingSyncBytes is the interval at which staged data is written back, so
// that the final sync of a file does not delay the log's syncs.
const stagingSyncBytes = 512 << 10

// ingestionMarginBytes covers what concurrent ingestions write between their checks of the free space.
const ingestionMarginBytes = 16 * spaceCheckBytes

// createStagedTable returns the writer of a new table in the staging directory.
func (p *Pebble) createStagedTable(fileSystem vfs.FS, options sstable.WriterOptions) (writer *sstable.Writer, path string, err error) {
	path = fileSystem.PathJoin(p.stagingDirectory, fmt.Sprintf("%d.sst", p.stagedFileCount.Add(1)))
	file, err := fileSystem.Create(path, flushCategory)
	if err != nil {
		return nil, "", err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: stagingSyncBytes})
	return sstable.NewWriter(objstorageprovider.NewFileWritable(file), options), path, nil
}

// pebbleIngestion writes tables that hold the new keys and range deletions for
// the old ones. Pebble's excise would be cheaper, but changes open snapshots.
//
// No table covers two spans. It would overlap all keys between them, and so enter
// level 0 and be compacted with them, instead of going to the bottom level.
type pebbleIngestion struct {
	engine    *Pebble
	validator keyValidator
	spans     []Span
	// undeletedSpans is the part of the spans that no finished file deletes.
	undeletedSpans []Span
	paths          []string
	// writer writes the last of paths. It is nil between files.
	writer *sstable.Writer
	// uncheckedBytes were added since the last check of the free space.
	uncheckedBytes int
	// replacedBytes is the size of the old rows in spans. It is 0 until space is short.
	replacedBytes uint64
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
	options := i.engine.options
	if i.uncheckedBytes += len(key) + len(value); i.uncheckedBytes >= spaceCheckBytes {
		i.uncheckedBytes = 0
		if err := i.checkSpace(); err != nil {
			return err
		}
	}
	err := i.writeRow(key, value)
	if !volume.IsOutOfSpace(err) {
		options.checkError("stage ingestion", err)
	}
	return err
}

// checkSpace lets the ingestion use as much of the reserve as its Commit frees, but not the
// second half, without which the node stops replicating.
func (i *pebbleIngestion) checkSpace() error {
	reserveBytes := GetReserveBytes(uint64(i.engine.options.DiskBytes))
	checkDisk := func() error {
		return volume.CheckFreeBytes(i.engine.options.fileSystem, i.engine.stagingDirectory, reserveBytes-min(i.replacedBytes, reserveBytes/2)+ingestionMarginBytes)
	}
	if err := checkDisk(); err == nil || i.replacedBytes > 0 {
		return err
	}
	for _, span := range i.spans {
		i.replacedBytes += i.engine.EstimateSize(span)
	}
	return checkDisk()
}

func (i *pebbleIngestion) writeRow(key, value []byte) error {
	// The validator has dropped the spans before key.
	if err := i.finishSpans(len(i.undeletedSpans) - len(i.validator.spans)); err != nil {
		return err
	}
	if i.writer != nil && i.writer.Raw().EstimatedSize() >= i.engine.options.ingestionFileBytes {
		// The files of an ingestion must not overlap.
		head := Span{Start: i.undeletedSpans[0].Start, End: bytes.Clone(key)}
		i.undeletedSpans[0].Start = head.End
		if err := i.finishFile(head); err != nil {
			return err
		}
	}
	if err := i.ensureFile(); err != nil {
		return err
	}
	return i.writer.Set(key, value)
}

// finishSpans completes the files of the first spanCount of undeletedSpans.
func (i *pebbleIngestion) finishSpans(spanCount int) error {
	for range spanCount {
		if err := i.ensureFile(); err != nil {
			return err
		}
		if err := i.finishFile(i.undeletedSpans[0]); err != nil {
			return err
		}
		i.undeletedSpans = i.undeletedSpans[1:]
	}
	return nil
}

func (i *pebbleIngestion) ensureFile() error {
	if i.writer != nil {
		return nil
	}
	// Unlike a flush, an ingestion is not paced.
	writer, path, err := i.engine.createStagedTable(bufferedFileSystem{i.engine.options.fileSystem}, i.engine.ingestionOptions)
	if err != nil {
		return err
	}
	i.writer, i.paths = writer, append(i.paths, path)
	return nil
}

// finishFile adds a deletion of span to the open file, and syncs and closes
// it. A range deletion does not affect the keys in its own file.
func (i *pebbleIngestion) finishFile(span Span) error {
	err := errors.Join(i.writer.DeleteRange(span.Start, span.End), i.writer.Close())
	i.writer = nil
	return err
}

func (i *pebbleIngestion) Commit() {
	options := i.engine.options
	options.checkError("stage ingestion", i.finishSpans(len(i.undeletedSpans)))
	// The flush makes earlier batches durable first. It also keeps Ingest from
	// flushing a memtable that overlaps the spans, which blocks all writers.
	i.engine.Flush()
	options.checkError("ingest", i.engine.database.Ingest(context.Background(), i.paths))
	i.engine.tables.refresh()
	for _, span := range i.spans {
		i.engine.values.invalidateSpan(span)
	}
	i.paths = nil
}

func (i *pebbleIngestion) Discard() {
	var err error
	if i.writer != nil {
		err, i.writer = i.writer.Close(), nil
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
