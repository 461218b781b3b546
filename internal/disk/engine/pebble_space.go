package engine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/handoffdb/handoffdb/internal/disk/volume"
)

const (
	// The reserve is the smaller of maxReserveBytes and this fraction of the disk.
	maxReserveBytes, reserveDivisor = 1 << 30, 4
	// minFreeBytes is what flushes and compactions leave to the manifest and to the
	// node's log, whose failed writes end the process.
	minFreeBytes = 8 << 20
	// spaceCheckBytes is how much a file grows between two checks of the free space.
	spaceCheckBytes = 1 << 20
	// noSpaceDelay spaces the attempts of a job that lacks space, which Pebble repeats at once.
	noSpaceDelay = 500 * time.Millisecond
	// deletionFlushTimeout is how long the search for deleted rows waits for a flush.
	deletionFlushTimeout = 2 * time.Second
	// maxStoredTombstoneBytes is the size of uncompacted tombstones up to which a flush does not
	// wait for them. A few scattered ones could take a compaction of all rows, and free little.
	maxStoredTombstoneBytes = 8 << 20
	// reclaimStallTimeout allows for several halvings of a compaction that does not fit.
	reclaimStallTimeout, reclaimRetryDelay = 30 * time.Second, 10 * time.Millisecond
	// briefReclaimTimeout is how long a flush waits for the compaction of fewer tombstones than that.
	briefReclaimTimeout = time.Second
	// blobRewriteCategory is Pebble's mark on the output of a blob file's rewrite.
	blobRewriteCategory = "pebble-blob-file-rewrite"
	// blobRewriteAge is how long a partly deleted blob file keeps its space at least. Pebble
	// reads it only once, so it cannot depend on the free space.
	blobRewriteAge = 10 * time.Second
	// The ratios are the share of deleted values at which blob files are rewritten.
	normalGarbageRatio, lowSpaceGarbageRatio = 0.2, 0.02
)

// GetReserveBytes returns the free space that a disk of diskBytes keeps for unflushed writes,
// deletes, and the output of the compactions that follow them.
func GetReserveBytes(diskBytes uint64) uint64 { return min(maxReserveBytes, diskBytes/reserveDivisor) }

// SpaceMonitor watches the disk of an engine. Its methods are safe for concurrent use.
type SpaceMonitor interface {
	// IsSpaceLow reports whether free space is worth additional compactions. It is cheap.
	IsSpaceLow() bool
	// HandleNoSpace is told of a job that failed for lack of space, and will be repeated.
	HandleNoSpace(err error)
}

// unmonitoredSpace is the default SpaceMonitor.
type unmonitoredSpace struct{}

func (unmonitoredSpace) IsSpaceLow() bool    { return false }
func (unmonitoredSpace) HandleNoSpace(error) {}

func (o *PebbleOptions) getGarbageRatio() float64 {
	if o.Space.IsSpaceLow() {
		return lowSpaceGarbageRatio
	}
	return normalGarbageRatio
}

// flushDeletions waits only briefly, since the flush may need the space of the rows that
// earlier flushes have deleted.
func (p *Pebble) flushDeletions(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, deletionFlushTimeout)
	defer cancel()
	p.buffer.flush(ctx)
}

// ReclaimSpace compacts all deleted keys away, however scattered, for as long as space is
// low. It blocks.
func (p *Pebble) ReclaimSpace() {
	p.flushDeletions(context.Background())
	p.compactDeletions(context.Background(), p.options.Space.IsSpaceLow)
}

// compactDeletions compacts each table of listDeletingTables for as long as isNeeded.
func (p *Pebble) compactDeletions(ctx context.Context, isNeeded func() bool) {
	for _, table := range p.listDeletingTables() {
		if !isNeeded() {
			return
		}
		p.compactSpan(ctx, Span{table.Smallest.UserKey, append(bytes.Clone(table.Largest.UserKey), 0)}, isNeeded)
	}
}

// listDeletingTables returns the tables with deletions above the bottom level, those with the most first.
func (p *Pebble) listDeletingTables() []pebble.SSTableInfo {
	levels, err := p.database.SSTables(pebble.WithProperties())
	p.options.checkError("list tables", err)
	tables := slices.DeleteFunc(slices.Concat(levels[:len(levels)-1]...), func(table pebble.SSTableInfo) bool { return table.Properties.NumDeletions == 0 })
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int {
		return cmp.Compare(b.Properties.NumDeletions, a.Properties.NumDeletions)
	})
	return tables
}

func (p *Pebble) sumTombstoneBytes() (byteCount uint64) {
	for _, table := range p.listDeletingTables() {
		byteCount += table.Properties.RawPointTombstoneKeySize
	}
	return byteCount
}

// reclaimBeforeFlush compacts stored tombstones while a flush of flushBytes would leave less
// than half of the reserve. Flushes of tombstones are faster than their compactions, and would
// otherwise take the space for the compactions' output. The delay paces bulk writes.
//
// It returns after reclaimStallTimeout without progress, since the flush may then be what frees space.
func (p *Pebble) reclaimBeforeFlush(ctx context.Context, flushBytes int) {
	isNeeded := func() bool {
		return ctx.Err() == nil && p.options.Space.IsSpaceLow() &&
			volume.CheckFreeBytes(p.fileSystem, p.stagingDirectory, GetReserveBytes(uint64(p.options.DiskBytes))/2+uint64(flushBytes)) != nil
	}
	for minBytes, deadline := uint64(math.MaxUint64), (time.Time{}); isNeeded(); time.Sleep(reclaimRetryDelay) {
		tombstoneBytes := p.sumTombstoneBytes()
		if tombstoneBytes < minBytes {
			minBytes, deadline = tombstoneBytes, time.Now().Add(reclaimStallTimeout)
		}
		if time.Now().After(deadline) {
			return
		}
		// A few tombstones may still delete large values, such as the prepare records of refused transactions.
		isBrief := tombstoneBytes <= maxStoredTombstoneBytes
		if isBrief {
			deadline = time.Now().Add(briefReclaimTimeout)
		}
		passContext, cancel := context.WithDeadline(ctx, deadline)
		p.compactDeletions(passContext, func() bool { return passContext.Err() == nil && isNeeded() })
		if cancel(); isBrief {
			return
		}
	}
}

// compactSpan moves span, and its end, to the bottom level for as long as isNeeded. A
// compaction needs room for its output before it frees its input, so each covers the range of
// only one table of that level.
func (p *Pebble) compactSpan(ctx context.Context, span Span, isNeeded func() bool) {
	levels, err := p.database.SSTables()
	p.options.checkError("list tables", err)
	start := span.Start
	for _, boundary := range listBoundaries(levels[len(levels)-1], start, span.End) {
		if !isNeeded() {
			return
		}
		// Compact includes its end, which must lie after its start.
		err := p.database.Compact(ctx, start, boundary, false)
		if volume.IsOutOfSpace(err) || ctx.Err() != nil {
			return
		} else if !errors.Is(err, pebble.ErrCancelledCompaction) {
			p.options.checkError("compact deleted rows", err)
		}
		start = append(bytes.Clone(boundary), 0)
	}
}

// listBoundaries returns the last keys of tables that divide [start, end], and then end.
func listBoundaries(tables []pebble.SSTableInfo, start, end []byte) (boundaries [][]byte) {
	for _, table := range tables {
		last := table.Largest.UserKey
		if next := append(bytes.Clone(last), 0); bytes.Compare(start, last) < 0 && bytes.Compare(next, end) < 0 {
			boundaries, start = append(boundaries, last), next
		}
	}
	return append(boundaries, end)
}

// reservingFileSystem fails a flush or compaction before it takes the last free bytes.
// Pebble then deletes its output and repeats it.
type reservingFileSystem struct {
	vfs.FS
	retryTime atomic.Pointer[time.Time]
}

func (s *reservingFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category != compactionCategory && category != flushCategory && category != blobRewriteCategory {
		return s.FS.Create(name, category)
	}
	if retryTime := s.retryTime.Load(); retryTime != nil {
		time.Sleep(time.Until(*retryTime))
	}
	if err := s.checkSpace(name); err != nil {
		return nil, err
	}
	file, err := s.FS.Create(name, category)
	if err != nil {
		return nil, s.delayRetry(err)
	}
	return &reservingFile{File: file, fileSystem: s, name: name, isRewrite: category == blobRewriteCategory}, nil
}

func (s *reservingFileSystem) checkSpace(name string) error {
	return s.delayRetry(volume.CheckFreeBytes(s, s.PathDir(name), minFreeBytes))
}

// delayRetry returns err, and delays the next job if err is a lack of space.
func (s *reservingFileSystem) delayRetry(err error) error {
	if volume.IsOutOfSpace(err) {
		s.retryTime.Store(new(time.Now().Add(noSpaceDelay)))
	}
	return err
}

type reservingFile struct {
	vfs.File
	fileSystem           *reservingFileSystem
	name                 string
	uncheckedBytes       int
	isRewrite, isRefused bool
}

func (f *reservingFile) Write(data []byte) (int, error) {
	if f.uncheckedBytes += len(data); f.uncheckedBytes >= spaceCheckBytes && !mayEndBlobFile(data) {
		f.uncheckedBytes = 0
		if err := f.fileSystem.checkSpace(f.name); err != nil {
			f.isRefused = true
			return 0, err
		}
	}
	byteCount, err := f.File.Write(data)
	return byteCount, f.fileSystem.delayRetry(err)
}

// Close deletes the output of a refused rewrite, which Pebble would keep until a restart.
func (f *reservingFile) Close() error {
	err := f.File.Close()
	if f.isRewrite && f.isRefused {
		err = errors.Join(err, f.fileSystem.Remove(f.name))
	}
	return err
}

// writeWithReserve reports up to maxRetryCount writes that lack space to space, and continues after each.
func writeWithReserve(file vfs.File, data []byte, space SpaceMonitor, maxRetryCount int) (writtenBytes int, err error) {
	for retryCount := 0; ; retryCount++ {
		byteCount, err := file.Write(data[writtenBytes:])
		if writtenBytes += byteCount; !volume.IsOutOfSpace(err) || retryCount == maxRetryCount {
			return writtenBytes, err
		}
		space.HandleNoSpace(err)
		time.Sleep(noSpaceDelay)
	}
}
