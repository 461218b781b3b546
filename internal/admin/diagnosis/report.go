// Package diagnosis names the causes of slow and failing transactions, from what the nodes of a
// cluster report. It performs no I/O.
package diagnosis

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// MinExaminedCount is how many keys and transactions of each list are searched for findings,
// however few the report shows.
const MinExaminedCount = 20

// Cluster is what the nodes have answered, by node ID.
type Cluster struct {
	// Each member is in either Statuses or Failures.
	Statuses map[uint64]*api.NodeStatus
	Failures map[uint64]string
	// Diagnostics is indexed by node ID.
	Diagnostics map[uint64]*api.Diagnostics
	// Outages and WriteRefusals hold the reasons of the unavailable and the unwritable partitions, by their ID.
	Outages, WriteRefusals map[uint64]string
	// ZoneOutages holds the zone of each node that is unreachable with most of its zone or region, by node ID.
	ZoneOutages map[uint64]string
	// Violations describes the departures from the policy.
	Violations []string
}

// Kind classifies a Finding.
type Kind string

// The kinds of findings.
const (
	UnavailablePartition Kind = "unavailable_partition"
	UnwritablePartition  Kind = "unwritable_partition"
	UnreachableNode      Kind = "unreachable_node"
	FullDisk             Kind = "full_disk"
	SlowDisk             Kind = "slow_disk"
	SlowNetwork          Kind = "slow_network"
	AbandonedLockHolder  Kind = "abandoned_lock_holder"
	SlowLockHolder       Kind = "slow_lock_holder"
	HotKey               Kind = "hot_key"
	OverloadedNode       Kind = "overloaded_node"
	LaggingReplica       Kind = "lagging_replica"
	PolicyViolation      Kind = "policy_violation"
)

// kindOrder begins with the outages. Otherwise it puts a kind before those that it can cause.
var kindOrder = []Kind{
	UnavailablePartition, UnwritablePartition, UnreachableNode, FullDisk, SlowDisk, SlowNetwork, AbandonedLockHolder, SlowLockHolder, HotKey, OverloadedNode, LaggingReplica,
	PolicyViolation,
}

// Finding is one cause. The fields that do not apply to its Kind are zero.
type Finding struct {
	Kind Kind
	// Summary quotes keys and clients, so it is safe to print.
	Summary, Remedy string
	NodeID          uint64
	PartitionIDs    []uint64
	Key             []byte
	Holder          *api.TransactionInfo
}

// Report holds the findings, most severe first, and the details of all nodes.
type Report struct {
	Findings []Finding
	Details  *api.Diagnostics
	// NodeCount is the number of members.
	NodeCount int
}

// BuildReport keeps limit elements in each list of details.
func BuildReport(cluster *Cluster, limit int) *Report {
	report := &Report{NodeCount: len(cluster.Statuses) + len(cluster.Failures)}
	var parts []*api.Diagnostics
	for _, nodeID := range slices.Sorted(maps.Keys(cluster.Statuses)) {
		parts = append(parts, cluster.Diagnostics[nodeID])
	}
	report.Details = api.MergeDiagnostics(parts, limit)
	report.Findings = slices.Concat(findOutages(cluster), findNodeFaults(cluster), findViolations(cluster), findLockHolders(parts), findHotKeys(parts))
	slices.SortStableFunc(report.Findings, func(a, b Finding) int {
		return cmp.Compare(slices.Index(kindOrder, a.Kind), slices.Index(kindOrder, b.Kind))
	})
	return report
}

// ConvertMicroseconds returns a duration that is rounded for display.
func ConvertMicroseconds(microseconds int64) time.Duration {
	duration := time.Duration(microseconds) * time.Microsecond
	if duration < 10*time.Millisecond {
		return duration.Round(100 * time.Microsecond)
	}
	return duration.Round(time.Millisecond)
}
