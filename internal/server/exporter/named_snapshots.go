package exporter

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/handoffdb/handoffdb/api"
)

var snapshotAgeGauge = newDescriptor("named_snapshot_age_seconds", "Period for which a named snapshot has retained overwritten rows. Only on the leader of the metadata partition.", "name")

func collectNamedSnapshots(output chan<- prometheus.Metric, status *api.NodeStatus) {
	for _, replica := range status.Replicas {
		for _, snapshot := range replica.NamedSnapshots {
			// On an idle cluster, the timestamp of a new snapshot is that of the last commit.
			age := time.Since(time.Unix(0, max(snapshot.Timestamp, snapshot.CreationTime)))
			output <- prometheus.MustNewConstMetric(snapshotAgeGauge, prometheus.GaugeValue, max(age, 0).Seconds(), snapshot.Name)
		}
	}
}
