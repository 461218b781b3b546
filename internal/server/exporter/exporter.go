// Package exporter presents a node's status as Prometheus metrics. Its handler is
// safe for concurrent use, and does no work between scrapes.
package exporter

import (
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/admin/replicacheck"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

const (
	// microsecondsSuffix ends the name of an event count that is exported in seconds.
	microsecondsSuffix = "_microseconds"
	commitLatencyEvent = "commit_latency_microseconds"
	syncLatencyEvent   = "sync_latency_microseconds"
)

var (
	readyGauge          = newDescriptor("ready", "1 if /readyz succeeds.")
	drainingGauge       = newDescriptor("draining", "1 if the node is drained or draining.")
	leadersGauge        = newDescriptor("leaders", "Partitions that the node leads.")
	replicasGauge       = newDescriptor("replicas", "Replicas on the node.", "state")
	leaderlessGauge     = newDescriptor("leaderless_replicas", "Replicas that know no healthy leader.")
	withLearnersGauge   = newDescriptor("partitions_with_learners", "Partitions led by the node in which a replica is down or catching up.")
	transactionsGauge   = newDescriptor("open_transactions", "Transaction contexts on the partitions that the node leads.")
	stalledGauge        = newDescriptor("stalled", "1 if the node's disk is full or makes no progress.")
	degradedGauge       = newDescriptor("degraded", "1 if the node's disk or network is much slower than those of its peers.")
	clockOffsetGauge    = newDescriptor("clock_offset_seconds", "How far the node's wall clock is ahead of the median of the nodes' clocks.")
	diskFullGauge       = newDescriptor("disk_full", "1 if the node uses its reserve of disk space.")
	connectionsGauge    = newDescriptor("connections", "Connections of clients on all ports.")
	maxConnectionsGauge = newDescriptor("max_connections", "Limit of client connections, at which each new one closes an idle one.")
	closedCounter       = newDescriptor("connections_closed_total", "Connections closed to free a descriptor or memory for other clients.", "reason")
	expiryGauge         = newDescriptor("certificate_expiry_timestamp_seconds", "When the node's certificate, or an authority above it, expires. Absent without TLS.")
	commitHistogram     = newDescriptor("commit_duration_seconds", "Time from the arrival of a commit request at this node to its outcome or vote.")
	syncHistogram       = newDescriptor("log_sync_duration_seconds", "Time from the submission of a log write until it is durable.")
	infoGauge           = newDescriptor("node_info", "Always 1.", "region", "zone", "build_version")
	misplacedGauge      = newDescriptor("misplaced_partitions", "Partitions led by the node whose replicas violate the policy.")
	leaderRankGauge     = newDescriptor("leader_rank", "Index of the node's region in the policy's leader regions. 0 is most preferred.")
	laggingGauge        = newDescriptor("lagging_followers", "Reachable followers that do not keep up with a partition that the node leads.")
	lagGauge            = newDescriptor("follower_lag_entries", "Committed entries that lagging followers lack, in total.")
)

func newDescriptor(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("handoffdb_"+name, help, labels, nil)
}

// State is the input of one scrape.
type State struct {
	// Status is nil while the node starts or does not answer.
	Status  *api.NodeStatus
	IsReady bool
	// ClockOffset is 0 while the node starts.
	ClockOffset time.Duration
	// CertificateExpiry is zero without TLS.
	CertificateExpiry time.Time
	Connections       Connections
	ReplicaChecks     replicacheck.Statistics
	// Storage is nil while the node starts.
	Storage *Storage
	// Backups is nil unless the node leads the metadata partition.
	Backups *admin.BackupStatus
}

// Connections describes the clients' connections.
type Connections struct {
	Count, MaxCount int
	// The node has closed idle connections at the limit, and stalled ones for their memory.
	IdleCloseCount, StalledCloseCount uint64
}

// NewHandler serves the metrics of getState, of the process and of the Go runtime.
func NewHandler(getState func() State) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector(getState), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

type collector func() State

// Describe sends nothing, which marks a collector whose set of metrics varies.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (getState collector) Collect(output chan<- prometheus.Metric) {
	state := getState()
	output <- newFlag(readyGauge, state.IsReady)
	collectConnections(output, state.Connections)
	collectReplicaChecks(output, state.ReplicaChecks)
	if !state.CertificateExpiry.IsZero() {
		output <- newGauge(expiryGauge, state.CertificateExpiry.Unix())
	}
	if state.Backups != nil {
		collectBackups(output, state.Backups)
	}
	if state.Storage != nil {
		collectStorage(output, state.Storage)
	}
	if state.Status != nil {
		output <- prometheus.MustNewConstMetric(clockOffsetGauge, prometheus.GaugeValue, state.ClockOffset.Seconds())
		collectLags(output, state.Status)
		collectNamedSnapshots(output, state.Status)
		collectGauges(output, state.Status)
		collectCounters(output, state.Status.Counters)
	}
}

func collectConnections(output chan<- prometheus.Metric, connections Connections) {
	output <- newGauge(connectionsGauge, int64(connections.Count))
	output <- newGauge(maxConnectionsGauge, int64(connections.MaxCount))
	output <- prometheus.MustNewConstMetric(closedCounter, prometheus.CounterValue, float64(connections.IdleCloseCount), "idle")
	output <- prometheus.MustNewConstMetric(closedCounter, prometheus.CounterValue, float64(connections.StalledCloseCount), "stalled")
}

func collectGauges(output chan<- prometheus.Metric, status *api.NodeStatus) {
	var leaderlessCount, withLearnersCount, transactionCount int64
	stateCounts := make([]int64, len(api.ReplicaState_name))
	for _, replica := range status.Replicas {
		stateCounts[replica.State]++
		transactionCount += int64(replica.OpenTransactions)
		if replica.Route.GetLeaderId() == 0 {
			leaderlessCount++
		}
		if replica.State == api.ReplicaState_REPLICA_STATE_LEADER && len(replica.Route.GetPartition().GetLearners())+len(replica.LaggingVoters) > 0 {
			withLearnersCount++
		}
	}
	for state, count := range stateCounts {
		output <- newGauge(replicasGauge, count, api.ReplicaState(state).GetName())
	}
	zone := status.Node.GetZone()
	output <- newGauge(infoGauge, 1, api.GetRegion(zone), zone, format.GetBuildVersion())
	output <- newGauge(leaderRankGauge, int64(status.Policy.RankZone(zone)))
	output <- newGauge(misplacedGauge, int64(status.MisplacedCount))
	output <- newFlag(stalledGauge, status.Stalled)
	output <- newFlag(degradedGauge, status.Degradation != "")
	output <- newFlag(diskFullGauge, status.DiskState != api.DiskState_DISK_STATE_NORMAL)
	output <- newFlag(drainingGauge, status.Draining)
	output <- newGauge(leadersGauge, int64(status.LeaderCount))
	output <- newGauge(leaderlessGauge, leaderlessCount)
	output <- newGauge(withLearnersGauge, withLearnersCount)
	output <- newGauge(transactionsGauge, transactionCount)
}

func collectCounters(output chan<- prometheus.Metric, counts map[string]uint64) {
	for _, family := range counterFamilies {
		for event, labelValues := range family.labelValues {
			output <- prometheus.MustNewConstMetric(family.descriptor, prometheus.CounterValue, getBaseUnitValue(counts, event), labelValues...)
		}
	}
	output <- newLatencyHistogram(commitHistogram, counts, commitLatencyEvent, metrics.GetCommitLatencyName)
	output <- newLatencyHistogram(syncHistogram, counts, syncLatencyEvent, metrics.GetSyncLatencyName)
}

func newLatencyHistogram(descriptor *prometheus.Desc, counts map[string]uint64, sumEvent string, getBucketName func(index int) string) prometheus.Metric {
	buckets, count := map[float64]uint64{}, uint64(0)
	for index, bound := range metrics.CommitLatencyBounds {
		count += counts[getBucketName(index)]
		buckets[bound.Seconds()] = count
	}
	count += counts[getBucketName(len(metrics.CommitLatencyBounds))]
	return prometheus.MustNewConstHistogram(descriptor, count, getBaseUnitValue(counts, sumEvent), buckets)
}

func collectLags(output chan<- prometheus.Metric, status *api.NodeStatus) {
	var followerCount, entryCount int64
	for _, replica := range status.Replicas {
		for _, lag := range replica.FollowerLags {
			if !lag.Unreachable {
				followerCount++
				entryCount += int64(lag.EntryCount)
			}
		}
	}
	output <- newGauge(laggingGauge, followerCount)
	output <- newGauge(lagGauge, entryCount)
}

func getBaseUnitValue(counts map[string]uint64, event string) float64 {
	if strings.HasSuffix(event, microsecondsSuffix) {
		return float64(counts[event]) / 1e6
	}
	return float64(counts[event])
}

func newGauge(descriptor *prometheus.Desc, value int64, labelValues ...string) prometheus.Metric {
	return prometheus.MustNewConstMetric(descriptor, prometheus.GaugeValue, float64(value), labelValues...)
}

func newFlag(descriptor *prometheus.Desc, isSet bool) prometheus.Metric {
	if isSet {
		return newGauge(descriptor, 1)
	}
	return newGauge(descriptor, 0)
}
