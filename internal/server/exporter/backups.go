package exporter

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/handoffdb/handoffdb/internal/admin"
)

var (
	backupAgeGauge         = newDescriptor("backup_age_seconds", "Age of the latest full backup or base copy. Only on the leader of the metadata partition, and absent before the first.")
	archiveLagGauge        = newDescriptor("archive_lag_seconds", "Period whose commits a restore of the archive could lack. Only on the leader of the metadata partition, and while an archive runs.")
	archiveGenerationGauge = newDescriptor("archive_generation", "ID of the latest generation of the running or stopped archive, or 0. Only on the leader of the metadata partition.")
)

func collectBackups(output chan<- prometheus.Metric, status *admin.BackupStatus) {
	if status.LastBackupTimestamp != 0 {
		output <- prometheus.MustNewConstMetric(backupAgeGauge, prometheus.GaugeValue, status.GetBackupAge().Seconds())
	}
	generationID := max(status.Record.Generation.GetId(), status.GetLastBase().GetGenerationId())
	output <- prometheus.MustNewConstMetric(archiveGenerationGauge, prometheus.GaugeValue, float64(generationID))
	if status.Record.IsRunning {
		output <- prometheus.MustNewConstMetric(archiveLagGauge, prometheus.GaugeValue, status.GetLag().Seconds())
	}
}
