package console

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// These limits keep the page's state at a size that does not grow with partitions.
const (
	maxSampleCount    = 120
	maxChangeCount    = 50
	maxPartitionCount = 200
	maxKeyBytes       = 64
)

// model is what the polls have shown. Its zero value is empty.
type model struct {
	// time is the start of the latest poll.
	time  time.Time
	nodes []nodeView
	// counters holds each node's event counts at the latest poll that it answered.
	counters map[uint64]map[string]uint64
	// partitions holds the latest report on each partition, in key order.
	partitions []*api.ReplicaStatus
	// leaders holds the last known leader of each partition.
	leaders map[uint64]uint64
	samples []sample
	changes []leaderChange
}

// view is the JSON that the page renders.
type view struct {
	ClusterID           string          `json:"cluster_id"`
	RefreshMilliseconds int64           `json:"refresh_ms"`
	Nodes               []nodeView      `json:"nodes"`
	PartitionCount      int             `json:"partition_count"`
	LeaderlessCount     int             `json:"leaderless_count"`
	MatchCount          int             `json:"match_count"`
	Partitions          []partitionView `json:"partitions"`
	Samples             []sample        `json:"samples"`
	Changes             []leaderChange  `json:"changes"`
}

type nodeView struct {
	ID      uint64 `json:"id"`
	Address string `json:"address"`
	Zone    string `json:"zone"`
	// State is up, recovering, draining, drained or unreachable.
	State            string `json:"state"`
	Detail           string `json:"detail"`
	LeaderCount      uint32 `json:"leader_count"`
	ReplicaCount     int    `json:"replica_count"`
	OpenTransactions uint64 `json:"open_transactions"`
	ResidentBytes    uint64 `json:"resident_bytes"`
	// DrainTotal is the most leaders seen since just before the drain.
	DrainTotal uint32 `json:"drain_total"`
}

type partitionView struct {
	ID               uint64   `json:"id"`
	Start            string   `json:"start"`
	LeaderID         uint64   `json:"leader"`
	Voters           []uint64 `json:"voters"`
	Learners         []uint64 `json:"learners"`
	OpenTransactions uint64   `json:"open_transactions"`
}

type leaderChange struct {
	UnixMilliseconds int64  `json:"time"`
	PartitionID      uint64 `json:"partition"`
	FromNodeID       uint64 `json:"from"`
	ToNodeID         uint64 `json:"to"`
}

func (m *model) applyPolls(now time.Time, polls []poll) {
	if m.counters == nil {
		m.counters, m.leaders = map[uint64]map[string]uint64{}, map[uint64]uint64{}
	}
	increases := m.updateCounters(polls)
	if !m.time.IsZero() {
		m.samples = keepLast(append(m.samples, newSample(now, now.Sub(m.time), increases)), maxSampleCount)
	}
	m.time = now
	m.updateNodes(polls)
	m.updatePartitions(polls)
}

func keepLast[T any](items []T, count int) []T { return items[max(len(items)-count, 0):] }

// updateCounters returns the increase of each event count, summed over the nodes.
func (m *model) updateCounters(polls []poll) map[string]uint64 {
	increases := map[string]uint64{}
	for _, poll := range polls {
		if poll.status == nil {
			continue
		}
		current, previous := poll.status.Counters, m.counters[poll.node.Id]
		m.counters[poll.node.Id] = current
		if previous == nil {
			continue
		}
		for event, count := range current {
			if count < previous[event] {
				previous = nil // The node has restarted, and counts from 0.
			}
		}
		for event, count := range current {
			increases[event] += count - previous[event]
		}
	}
	return increases
}

func (m *model) updateNodes(polls []poll) {
	previousTotals := map[uint64]uint32{}
	for _, node := range m.nodes {
		previousTotals[node.ID] = node.DrainTotal
	}
	m.nodes = make([]nodeView, len(polls))
	for index, poll := range polls {
		status := poll.status
		node := nodeView{
			ID: poll.node.Id, Address: poll.node.Address, Zone: poll.node.Zone, State: "up", ResidentBytes: status.GetResidentBytes(),
			LeaderCount: status.GetLeaderCount(), ReplicaCount: len(status.GetReplicas()), DrainTotal: status.GetLeaderCount(),
		}
		for _, replica := range status.GetReplicas() {
			node.OpenTransactions += replica.OpenTransactions
			if replica.State == api.ReplicaState_REPLICA_STATE_RECOVERING {
				node.State, node.Detail = "recovering", replica.Detail
			}
		}
		if poll.err != nil {
			node.State, node.Detail = "unreachable", poll.err.Error()
		} else if status.Draining {
			node.State, node.DrainTotal = "draining", max(node.DrainTotal, previousTotals[node.ID])
			if node.LeaderCount == 0 {
				node.State = "drained"
			}
		}
		m.nodes[index] = node
	}
}

// compareReports orders the reports on one partition by how current they are.
func compareReports(a, b *api.ReplicaStatus) int {
	getRank := func(report *api.ReplicaStatus) uint64 {
		if report.State == api.ReplicaState_REPLICA_STATE_LEADER {
			return 2
		}
		return min(report.Route.GetLeaderId(), 1)
	}
	return cmp.Or(cmp.Compare(a.Route.GetTerm(), b.Route.GetTerm()), cmp.Compare(getRank(a), getRank(b)))
}

func (m *model) updatePartitions(polls []poll) {
	reports := map[uint64]*api.ReplicaStatus{}
	for _, poll := range polls {
		for _, replica := range poll.status.GetReplicas() {
			id := replica.Route.GetPartition().GetId()
			if best := reports[id]; id != api.MetadataPartitionID && (best == nil || compareReports(replica, best) > 0) {
				reports[id] = replica
			}
		}
	}
	// A partition whose replicas are all unreachable stays listed, without a leader.
	for _, previous := range m.partitions {
		if partition := previous.Route.GetPartition(); reports[partition.GetId()] == nil {
			reports[partition.GetId()] = &api.ReplicaStatus{Route: &api.Route{Partition: partition}}
		}
	}
	m.partitions = slices.SortedFunc(maps.Values(reports), func(a, b *api.ReplicaStatus) int {
		return bytes.Compare(a.Route.GetPartition().GetStart(), b.Route.GetPartition().GetStart())
	})
	for _, report := range m.partitions {
		id, leaderID := report.Route.GetPartition().GetId(), report.Route.GetLeaderId()
		if previousID := m.leaders[id]; previousID != 0 && leaderID != 0 && leaderID != previousID {
			m.changes = append(m.changes, leaderChange{m.time.UnixMilli(), id, previousID, leaderID})
		}
		m.leaders[id] = cmp.Or(leaderID, m.leaders[id])
	}
	m.changes = keepLast(m.changes, maxChangeCount)
}

// getView lists the partitions that have a replica on nodeID or, if it is 0, all.
// Those without a leader come first.
func (m *model) getView(nodeID uint64) view {
	result := view{Nodes: m.nodes, PartitionCount: len(m.partitions), Samples: m.samples, Changes: m.changes}
	var leaderless, others []*api.ReplicaStatus
	for _, report := range m.partitions {
		list := &others
		if report.Route.GetLeaderId() == 0 {
			result.LeaderlessCount++
			list = &leaderless
		}
		if nodeID == 0 || report.Route.GetPartition().HasReplica(nodeID) {
			*list = append(*list, report)
		}
	}
	matches := append(leaderless, others...)
	result.MatchCount = len(matches)
	for _, report := range matches[:min(len(matches), maxPartitionCount)] {
		partition := report.Route.GetPartition()
		result.Partitions = append(result.Partitions, partitionView{
			ID: partition.GetId(), Start: formatKey(partition.GetStart()), LeaderID: report.Route.GetLeaderId(),
			Voters: slices.Sorted(slices.Values(partition.GetVoters())), Learners: partition.GetLearners(), OpenTransactions: report.OpenTransactions,
		})
	}
	return result
}

// formatKey quotes key, with escapes for the bytes that are not printable.
func formatKey(key []byte) string {
	if len(key) > maxKeyBytes {
		return strconv.Quote(string(key[:maxKeyBytes])) + "…"
	}
	return strconv.Quote(string(key))
}
