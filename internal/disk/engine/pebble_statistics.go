package engine

import "time"

// Statistics describes the files of an engine, and the work on them since it was opened.
type Statistics struct {
	DiskBytes uint64
	// CompactionDebtBytes estimates what compactions have yet to rewrite.
	CompactionDebtBytes uint64
	// SublevelCount is the depth of level 0.
	SublevelCount          int
	CompactionCount        int64
	CompactionDuration     time.Duration
	CompactionWrittenBytes uint64
}

// GetStatistics does not read the disk.
func (p *Pebble) GetStatistics() Statistics {
	metrics := p.database.Metrics()
	statistics := Statistics{
		DiskBytes: metrics.DiskSpaceUsage(), CompactionDebtBytes: metrics.Compact.EstimatedDebt, SublevelCount: int(metrics.Levels[0].Sublevels),
		CompactionCount: metrics.Compact.Count, CompactionDuration: metrics.Compact.Duration,
	}
	for _, level := range metrics.Levels {
		statistics.CompactionWrittenBytes += level.TableBytesCompacted + level.BlobBytesCompacted
	}
	return statistics
}
