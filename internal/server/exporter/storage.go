package exporter

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/handoffdb/handoffdb/internal/disk/engine"
)

var (
	diskSizeGauge          = newDescriptor("disk_size_bytes", "Size of the file system of the data directory.")
	diskFreeGauge          = newDescriptor("disk_free_bytes", "Space that is available to the node on the file system of the data directory.")
	engineSizeGauge        = newDescriptor("engine_size_bytes", "Size of the engine's files, without the log.")
	compactionDebtGauge    = newDescriptor("compaction_debt_bytes", "Estimate of what compactions have yet to rewrite.")
	sublevelsGauge         = newDescriptor("level0_sublevels", "Depth of level 0, which each read searches.")
	compactionsCounter     = newDescriptor("compactions_total", "Compactions of the engine.")
	compactionTimeCounter  = newDescriptor("compaction_seconds_total", "Duration of compactions, pauses included.")
	compactionBytesCounter = newDescriptor("compaction_written_bytes_total", "Output of compactions.")
)

// Storage describes a node's disk and engine.
type Storage struct {
	TotalBytes, FreeBytes uint64
	Engine                engine.Statistics
}

func collectStorage(output chan<- prometheus.Metric, storage *Storage) {
	statistics := storage.Engine
	output <- newGauge(diskSizeGauge, int64(storage.TotalBytes))
	output <- newGauge(diskFreeGauge, int64(storage.FreeBytes))
	output <- newGauge(engineSizeGauge, int64(statistics.DiskBytes))
	output <- newGauge(compactionDebtGauge, int64(statistics.CompactionDebtBytes))
	output <- newGauge(sublevelsGauge, int64(statistics.SublevelCount))
	output <- prometheus.MustNewConstMetric(compactionsCounter, prometheus.CounterValue, float64(statistics.CompactionCount))
	output <- prometheus.MustNewConstMetric(compactionTimeCounter, prometheus.CounterValue, statistics.CompactionDuration.Seconds())
	output <- prometheus.MustNewConstMetric(compactionBytesCounter, prometheus.CounterValue, float64(statistics.CompactionWrittenBytes))
}
