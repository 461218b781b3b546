package engine

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The measurements behind these values are in journal/engine.md.
const (
	// valueCacheFraction sizes the value cache relative to the block cache. By default
	// it then holds about 180,000 rows of 100 bytes.
	valueCacheFraction = 0.375
	// memtableBytes is small so that the memtables queued during a bulk write
	// fit in that write's memory budget of 256 MB. A smaller one costs more CPU in
	// flushes and compactions; see journal/cpu.md.
	memtableBytes = 32 << 20
	// reservedCacheBytes is what Pebble deducts from its cache for the current memtable
	// and the one that it keeps for reuse.
	reservedCacheBytes = 2 * memtableBytes
	// compactionSublevelCount is the depth at which level 0 is compacted. Writes are
	// scattered, so each such compaction rewrites the whole next level, whereas a
	// sublevel costs a read only a filter probe. See journal/cpu.md.
	compactionSublevelCount = 6
	// Pebble blocks Batch.Commit, and with it an event loop, at these limits.
	// They are far above those of IsBacklogged, so only a stalled disk reaches
	// them.
	stopWritesMemtableCount = 32
	stopWritesSublevelCount = 1000
	// separatedValueBytes is the size from which values live in blob files,
	// which compactions do not rewrite.
	separatedValueBytes = 2 << 10
	// maxCompactionCount bounds concurrent compactions, which also never take
	// more than half of the cores from the event loops.
	maxCompactionCount = 3
	// maxTableBytes bounds a table's filter, which a point read loads whole, to
	// about 150 KB. maxOpenFileCount then keeps 160 GB of tables open.
	maxTableBytes    = 16 << 20
	maxOpenFileCount = 10_000
	// bloomBitsPerKey gives 1% false positives.
	bloomBitsPerKey = 10
)

// PebbleOptions configures OpenPebble. The zero value is valid.
type PebbleOptions struct {
	// CacheBytes is the size of the block cache, without the memtables. The value
	// cache adds up to half to it. The default is GetDefaultCacheBytes.
	CacheBytes int64
	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// Fatal receives I/O errors and corruption, on any goroutine, and ends the
	// process. If it is nil or returns, the engine panics.
	Fatal func(error)
	// Space is optional.
	Space SpaceMonitor
	// OpenFileCount, if not 0, lowers the number of descriptors that the engine keeps.
	OpenFileCount int

	// Tests replace these.
	fileSystem         vfs.FS
	ingestionFileBytes uint64
}

func (o PebbleOptions) applyDefaults() PebbleOptions {
	o.CacheBytes = cmp.Or(o.CacheBytes, GetDefaultCacheBytes())
	o.Logger = cmp.Or(o.Logger, slog.Default())
	o.Space = cmp.Or[SpaceMonitor](o.Space, unmonitoredSpace{})
	o.OpenFileCount = min(cmp.Or(o.OpenFileCount, maxOpenFileCount), maxOpenFileCount)
	o.fileSystem = cmp.Or(o.fileSystem, vfs.Default)
	o.ingestionFileBytes = cmp.Or(o.ingestionFileBytes, maxTableBytes)
	return o
}

// checkError does not return if err is set.
func (o *PebbleOptions) checkError(operation string, err error) {
	if err == nil {
		return
	}
	err = fmt.Errorf("storage engine: %s: %w", operation, err)
	if o.Fatal != nil {
		o.Fatal(err)
	}
	panic(err)
}

// buildDatabaseOptions returns Pebble's own options.
func (o *PebbleOptions) buildDatabaseOptions() *pebble.Options {
	options := &pebble.Options{
		FS:                          o.fileSystem,
		Logger:                      pebbleLogger{o},
		FormatMajorVersion:          pebble.FormatValueSeparation,
		MaxOpenFiles:                o.OpenFileCount,
		DisableWAL:                  true, // the Raft log is the write-ahead log
		MemTableSize:                memtableBytes,
		MemTableStopWritesThreshold: stopWritesMemtableCount,
		L0CompactionThreshold:       2 * compactionSublevelCount, // Pebble counts each sublevel twice
		L0StopWritesThreshold:       stopWritesSublevelCount,
		CompactionConcurrencyRange:  func() (int, int) { return 1, min(max(runtime.GOMAXPROCS(0)/2, 1), maxCompactionCount) },
		// Range deletions in a memtable slow down every read and free no space.
		FlushDelayDeleteRange: 10 * time.Second,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				if errors.Is(err, syscall.ENOSPC) {
					o.Space.HandleNoSpace(err)
				} else if !errors.Is(err, pebble.ErrCancelledCompaction) {
					o.checkError("flush or compact", err)
				}
			},
			WriteStallBegin: func(info pebble.WriteStallBeginInfo) {
				o.Logger.Warn("storage engine stalls writes", "reason", info.Reason)
			},
		},
	}
	// Without a WAL, an ingestion queued behind a memtable would return before
	// it is durable.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	// Reads must not trigger compactions.
	options.Experimental.ReadSamplingMultiplier = -1
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled:               true,
			MinimumSize:           separatedValueBytes,
			MaxBlobReferenceDepth: 100, // a lower depth rewrites more values
			RewriteMinimumAge:     blobRewriteAge,
			TargetGarbageRatio:    o.getGarbageRatio(),
		}
	}
	// The other levels inherit the filter policy.
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	options.EnsureDefaults()
	for level, tableBytes := range options.TargetFileSizes {
		options.TargetFileSizes[level] = min(tableBytes, maxTableBytes)
	}
	return options
}

// pebbleLogger implements pebble.Logger.
type pebbleLogger struct {
	options *PebbleOptions
}

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.options.Logger.Debug("storage engine event", "detail", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.options.Logger.Error("storage engine error", "detail", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.options.checkError("internal check", fmt.Errorf(format, arguments...))
}
