package exporter

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/handoffdb/handoffdb/internal/admin/replicacheck"
)

var (
	faultyPartitionsGauge = newDescriptor("partitions_with_faulty_replicas", "Partitions in which a background check by this node has found a differing or damaged replica, and that have not agreed since.")
	replicaChecksCounter  = newDescriptor("replica_checks_total", "Background checks of a partition that found no fault. An unchecked one lacked a replica.", "result")
)

func collectReplicaChecks(output chan<- prometheus.Metric, checks replicacheck.Statistics) {
	output <- newGauge(faultyPartitionsGauge, checks.FaultyCount)
	output <- prometheus.MustNewConstMetric(replicaChecksCounter, prometheus.CounterValue, float64(checks.AgreedCount), "agreed")
	output <- prometheus.MustNewConstMetric(replicaChecksCounter, prometheus.CounterValue, float64(checks.UncheckedCount), "unchecked")
}
