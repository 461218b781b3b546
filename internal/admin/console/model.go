package console

import (
	"cmp"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
)

// maxChangeCount bounds the list of leader changes.
const maxChangeCount = 50

// model is what the polls have shown. Its zero value is empty.
type model struct {
	// time is the start of the poll that has returned overview.
	time     time.Time
	overview *admin.Overview
	// drainTotals holds the most leaders that each node has had since just before its drain.
	drainTotals map[uint64]int
	// leaders holds the last known route with a leader of each partition.
	leaders  map[uint64]*api.Route
	changes  []leaderChange
	timeline timeline
	sizes    partitionSizes
	catalog  catalog
}

type leaderChange struct {
	UnixMilliseconds int64  `json:"time"`
	PartitionID      uint64 `json:"partition,string"`
	Term             uint64 `json:"term"`
	// FromNodeID is 0 unless a poll has seen the leader of the previous term.
	FromNodeID uint64 `json:"from,string"`
	ToNodeID   uint64 `json:"to,string"`
	// Kind is a value of changeKinds, or empty.
	Kind string `json:"kind"`
}

var changeKinds = map[api.TakeoverKind]string{
	api.TakeoverKind_TAKEOVER_KIND_PLANNED: "switch", api.TakeoverKind_TAKEOVER_KIND_UNPLANNED: "failover",
}

func (m *model) applyOverview(startTime time.Time, overview *admin.Overview) {
	if m.overview == nil {
		m.drainTotals, m.leaders = map[uint64]int{}, map[uint64]*api.Route{}
	}
	m.time, m.overview = startTime, overview
	m.timeline.addNodes(startTime, overview.Nodes)
	for _, node := range overview.Nodes {
		if !node.Status.GetDraining() {
			delete(m.drainTotals, node.ID)
		}
		m.drainTotals[node.ID] = max(m.drainTotals[node.ID], node.LeaderCount)
	}
	for _, partition := range overview.Partitions {
		m.recordLeader(partition)
	}
	m.recordLeader(overview.Metadata)
	slices.SortStableFunc(m.changes, func(a, b leaderChange) int { return cmp.Compare(b.UnixMilliseconds, a.UnixMilliseconds) })
	// The overview's size must not stay allocated.
	m.changes = slices.Clone(m.changes[:min(len(m.changes), maxChangeCount)])
}

// recordLeader takes the time of a change from the leader, so the change may precede the first poll.
func (m *model) recordLeader(partition admin.PartitionSummary) {
	route, takeover := partition.Route, partition.Leader.GetTakeover()
	previous := m.leaders[route.Partition.Id]
	if route.LeaderId == 0 || route.Term == previous.GetTerm() {
		return
	}
	m.leaders[route.Partition.Id] = route
	change := leaderChange{
		UnixMilliseconds: m.time.UnixMilli() - takeover.GetAgeUs()/1000, PartitionID: route.Partition.Id,
		Term: route.Term, ToNodeID: route.LeaderId, Kind: changeKinds[takeover.GetKind()],
	}
	if previous.GetTerm() == route.Term-1 {
		change.FromNodeID = previous.GetLeaderId()
	}
	if change.Kind != "" || previous != nil {
		m.changes = append(m.changes, change)
	}
}
