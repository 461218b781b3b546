package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/handoffdb/handoffdb/internal/disk/syncmarker"
	"github.com/handoffdb/handoffdb/internal/disk/volume"
)

// The measurements behind these values are in journal/engine.md and journal/storage-cost.md.
const (
	// maxBatchFlushBytes is the size up to which a memtable is flushed as a batch of Pebble.
	maxBatchFlushBytes = 4 << 20
	// reservedCacheBytes is what Pebble deducts from its cache for its own memtable and the
	// one that it keeps for reuse. They hold only such batches.
	reservedCacheBytes = 2 * maxBatchFlushBytes
	// compactionSublevelCount is the depth at which level 0 is compacted. Writes are
	// scattered, so each such compaction rewrites the whole next level, whereas a
	// sublevel costs a point read only a filter probe.
	compactionSublevelCount = 10
	// stopWritesSublevelCount is where Pebble blocks flushes. It is far above the limit of
	// IsBacklogged, so only a stalled disk reaches it.
	stopWritesSublevelCount = 1000
	// separatedValueBytes is the size from which values live in blob files,
	// which compactions do not rewrite.
	separatedValueBytes = 2 << 10
	// maxBlobReferenceDepth is the number of overlapping blob files beyond which a compaction
	// copies its values. A lower depth rewrites more values.
	maxBlobReferenceDepth = 100
	// maxCompactionCount bounds concurrent compactions, which also never take
	// more than half of the cores from the event loops.
	maxCompactionCount = 3
	// maxTableBytes bounds the work and the free space that one compaction takes.
	maxTableBytes, tablesPerMemtable = 16 << 20, 16
	// Pebble keeps half of PebbleOptions.OpenFileCount open, within these bounds. Point reads
	// use the rest.
	minPebbleFileCount, maxPebbleFileCount = 64, 10_000
	// bloomBitsPerKey gives 1% false positives, each of which reads a block. Level 0 has most
	// layers and few of the keys, so its filters are larger.
	bloomBitsPerKey, flushedBloomBitsPerKey = 10, 16
)

// PebbleOptions configures OpenPebble. The zero value is valid.
type PebbleOptions struct {
	// CacheBytes bounds the caches and memtables together, unless it is below 512 MiB. They
	// take memory only as they fill. The default is GetDefaultCacheBytes.
	CacheBytes int64
	// MemtableBytes bounds the writes that are flushed together; see GetMemtableBytes.
	MemtableBytes int
	// DiskBytes, if not 0, is the size of the disk. A small one gets smaller compactions.
	// Ingestions leave its reserve free.
	DiskBytes int64
	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// Fatal receives I/O errors and corruption, on any goroutine, and ends the
	// process. If it is nil or returns, the engine panics.
	Fatal func(error)
	// Space is optional.
	Space SpaceMonitor
	// OpenFileCount, if not 0, bounds the descriptors that the engine keeps.
	OpenFileCount int
	// ManifestMarker, if set, follows the end of the manifest. OpenPebble refuses an engine that
	// ends before it.
	ManifestMarker *syncmarker.Marker
	// CheckContent, if set, reads the engine after its files have passed their checks, and before
	// any of them changes. OpenPebble returns its error.
	CheckContent func(Getter) error

	// Tests replace these.
	fileSystem           vfs.FS
	ingestionFileBytes   uint64
	maxBatchFlushBytes   int
	garbageCheckInterval time.Duration
	observeCompaction    func(pebble.CompactionInfo)
	blobRewriteAge       time.Duration
}

func (o PebbleOptions) applyDefaults() PebbleOptions {
	o.CacheBytes = cmp.Or(o.CacheBytes, GetDefaultCacheBytes())
	o.MemtableBytes = cmp.Or(o.MemtableBytes, minMemtableBytes)
	o.maxBatchFlushBytes = cmp.Or(o.maxBatchFlushBytes, maxBatchFlushBytes)
	o.garbageCheckInterval = cmp.Or(o.garbageCheckInterval, garbageCheckInterval)
	o.blobRewriteAge = cmp.Or(o.blobRewriteAge, blobRewriteAge)
	o.Logger = cmp.Or(o.Logger, slog.Default())
	o.Space = cmp.Or[SpaceMonitor](o.Space, unmonitoredSpace{})
	o.OpenFileCount = cmp.Or(o.OpenFileCount, 2*maxPebbleFileCount)
	o.fileSystem = cmp.Or(o.fileSystem, volume.FileSystem)
	o.ingestionFileBytes = cmp.Or(o.ingestionFileBytes, maxTableBytes)
	if o.CheckContent == nil {
		o.CheckContent = func(Getter) error { return nil }
	}
	return o
}

// getSublevelCount returns the depth at which level 0 is compacted. One table with a wide
// range makes a compaction take all of level 0 and of the next level. Each is therefore
// limited to an eighth of the disk, so both fit in the reserve of a small one.
func (o *PebbleOptions) getSublevelCount() int {
	const diskDivisor, minCount = 8, 2
	return int(max(minCount, min(compactionSublevelCount, cmp.Or(o.DiskBytes, math.MaxInt64)/diskDivisor/int64(o.MemtableBytes))))
}

// getCompactionCountRange allows one compaction while space is low, since two that each fit can both fail.
func (o *PebbleOptions) getCompactionCountRange() (minCount, maxCount int) {
	if o.Space.IsSpaceLow() {
		return 1, 1
	}
	return 1, min(max(runtime.GOMAXPROCS(0)/2, 1), maxCompactionCount)
}

// getMaxBlobReferenceDepth lets no compaction copy values while space is low. The copies would
// free nothing until every other table had released the old blob files too.
func (o *PebbleOptions) getMaxBlobReferenceDepth() int {
	if o.Space.IsSpaceLow() {
		return math.MaxInt32
	}
	return maxBlobReferenceDepth
}

// getFlushedTableBytes returns the size of a table in level 0. A compaction takes one of
// each sublevel, so they must be small on the small disks that have small memtables.
func (o *PebbleOptions) getFlushedTableBytes() uint64 {
	return min(uint64(max(o.MemtableBytes, minMemtableBytes))/tablesPerMemtable, o.ingestionFileBytes)
}

func (o *PebbleOptions) getPebbleFileCount() int {
	return min(max(o.OpenFileCount/2, minPebbleFileCount), maxPebbleFileCount)
}

// checkError does not return if err is set.
func (o *PebbleOptions) checkError(operation string, err error) {
	if err == nil {
		return
	}
	err = fmt.Errorf("storage engine: %s: %w", operation, addDamagedPath(err))
	if o.Fatal != nil {
		o.Fatal(err)
	}
	panic(err)
}

// checkJobError returns only if err is nil, or if its job may be repeated.
func (o *PebbleOptions) checkJobError(operation string, err error) {
	if volume.IsOutOfSpace(err) {
		o.Space.HandleNoSpace(err)
	} else if !errors.Is(err, pebble.ErrCancelledCompaction) {
		o.checkError(operation, err)
	}
}

// buildDatabaseOptions returns Pebble's own options.
func (o *PebbleOptions) buildDatabaseOptions() *pebble.Options {
	options := &pebble.Options{
		FS:                          o.fileSystem,
		Logger:                      pebbleLogger{o},
		FormatMajorVersion:          pebble.FormatValueSeparation,
		MaxOpenFiles:                o.getPebbleFileCount(),
		DisableWAL:                  true, // the Raft log is the write-ahead log
		MemTableSize:                maxBatchFlushBytes,
		L0CompactionThreshold:       2 * o.getSublevelCount(), // Pebble counts each sublevel twice
		L0StopWritesThreshold:       stopWritesSublevelCount,
		MemTableStopWritesThreshold: math.MaxInt16, // the write buffer commits one batch at a time
		CompactionConcurrencyRange:  o.getCompactionCountRange,
		// A compaction of level 0 then rewrites about as much as it adds.
		LBaseMaxBytes: int64(o.getSublevelCount() * o.MemtableBytes),
		EventListener: &pebble.EventListener{
			// The failed operation also returns the error, which is fatal outside VisitSpan.
			DataCorruption:  func(pebble.DataCorruptionInfo) {},
			BackgroundError: func(err error) { o.checkJobError("flush or compact", err) },
			// Pebble reports the failure of a rewrite only here.
			BlobFileRewriteEnd: func(info pebble.BlobFileRewriteInfo) { o.checkJobError("rewrite blob file", info.Err) },
			CompactionEnd:      o.observeCompaction,
			WriteStallBegin: func(info pebble.WriteStallBeginInfo) {
				o.Logger.Warn("storage engine stalls writes", "reason", info.Reason)
			},
		},
	}
	// Without a WAL, an ingestion queued behind a memtable would return before
	// it is durable.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	// Several compactions at once delay the log's syncs, so a second one starts only when
	// the first falls behind. Pebble's defaults count any full level as behind.
	options.Experimental.L0CompactionConcurrency = 3 * compactionSublevelCount / 2
	options.Experimental.CompactionDebtConcurrency = 8 * uint64(options.LBaseMaxBytes)
	// Reads must not trigger compactions.
	options.Experimental.ReadSamplingMultiplier = -1
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled:               true,
			MinimumSize:           separatedValueBytes,
			MaxBlobReferenceDepth: o.getMaxBlobReferenceDepth(),
			RewriteMinimumAge:     o.blobRewriteAge,
			TargetGarbageRatio:    o.getGarbageRatio(),
		}
	}
	// The other levels inherit the second policy.
	options.Levels[0].FilterPolicy, options.Levels[1].FilterPolicy = bloom.FilterPolicy(flushedBloomBitsPerKey), bloom.FilterPolicy(bloomBitsPerKey)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = min(int64(max(o.getFlushedTableBytes(), minMemtableBytes/tablesPerMemtable))<<level, maxTableBytes)
	}
	options.EnsureDefaults()
	return options
}

// pebbleLogger implements pebble.LoggerAndTracer.
type pebbleLogger struct {
	options *PebbleOptions
}

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.options.Logger.Debug("storage engine event", "detail", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.options.Logger.Error("storage engine error", "detail", fmt.Sprintf(format, arguments...))
}

func (pebbleLogger) IsTracingEnabled(context.Context) bool { return false }

func (pebbleLogger) Eventf(context.Context, string, ...any) {}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.options.checkError("internal check", fmt.Errorf(format, arguments...))
}
