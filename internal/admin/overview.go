package admin

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// electionPollInterval separates the surveys of a partition that is changing its leader.
	electionPollInterval = 50 * time.Millisecond
	// maxDirectoryCount is the number of nodes that are asked for the routes of a range
	// that no replica has reported.
	maxDirectoryCount = 3
)

// Overview is the state of the whole cluster. It is the only source of "node list",
// "partition list" and the console.
type Overview struct {
	// Nodes is ordered by ID.
	Nodes []NodeSummary
	// Partitions holds the user partitions in key order. They cover the key space.
	Partitions []PartitionSummary
	Metadata   PartitionSummary
	// Policy is nil for the default.
	Policy     *api.ClusterPolicy
	Violations []ViolationSummary
	// Diagnostics merges those of all nodes. It is empty unless the query has a DiagnosticsLimit.
	Diagnostics *api.Diagnostics
}

// GetOverview sends query to every node. It needs no leader. It waits 2 seconds for a
// silent node, and as long for a partition that can be expected to elect a leader.
func (a *Admin) GetOverview(ctx context.Context, query *api.GetNodeStatus) (*Overview, error) {
	nodes, err := a.ListNodes(ctx)
	if err != nil {
		return nil, err
	}
	s, leaders, err := a.surveyLeaders(ctx, nodes, query)
	if err != nil {
		return nil, err
	}
	if leader := leaders[api.MetadataPartitionID]; leader != nil && leader.CommitBlocker == "" {
		nodes = a.addUnlistedMembers(ctx, s, nodes)
	}
	if a.addUnreportedPartitions(ctx, s); ctx.Err() != nil {
		return nil, ctx.Err()
	}
	s.completeRemedies(leaders)
	return s.buildOverview(nodes, leaders), nil
}

// surveyLeaders also returns the report of each partition's leader, by partition ID.
func (a *Admin) surveyLeaders(ctx context.Context, nodes []*api.NodeInfo, query *api.GetNodeStatus) (*Survey, map[uint64]*api.ReplicaStatus, error) {
	deadline := a.platform.GetMonotonicTime() + leaderTimeout
	s, err := a.queryNodes(ctx, listNodeIDs(nodes), query)
	if err != nil {
		return nil, nil, err
	}
	// A survey is not atomic, so it can miss both leaders of a switch. A partition keeps
	// the first leader that is found, or a cluster with constant switches would never settle.
	leaders := map[uint64]*api.ReplicaStatus{}
	for isLate := false; ; isLate = a.platform.GetMonotonicTime() >= deadline {
		nodeIDs := s.collectLeaders(leaders)
		if len(nodeIDs) == 0 || isLate {
			break
		}
		if err := a.platform.Sleep(ctx, electionPollInterval); err != nil {
			return nil, nil, err
		}
		newer, err := a.queryNodes(ctx, nodeIDs, query)
		if err != nil {
			return nil, nil, err
		}
		s.merge(newer)
	}
	return s, leaders, nil
}

// addUnreportedPartitions adds the partitions of which no replica has answered. What a
// failed request omits remains a gap, which the overview lists.
func (a *Admin) addUnreportedPartitions(ctx context.Context, s *Survey) {
	if metadata := a.router.GetRoute(api.MetadataPartitionID).Partition; metadata != nil {
		s.AddPartition(metadata)
	}
	if len(s.Nodes) == 0 {
		// A node whose event loops are too slow for its status still returns routes.
		spans, _ := a.router.LookupRange(ctx, nil, nil, a.platform.GetMonotonicTime()+leaderTimeout)
		for _, span := range spans {
			s.AddPartition(a.router.GetRoute(span.Id).Partition)
		}
	}
	for _, nodeID := range slices.Sorted(maps.Keys(s.Nodes))[:min(len(s.Nodes), maxDirectoryCount)] {
		if len(listGaps(s.ListPartitions())) == 0 {
			return
		}
		_ = a.addDirectory(ctx, s, nodeID)
	}
}

// merge replaces what s holds about the nodes of newer.
func (s *Survey) merge(newer *Survey) {
	isReplaced := func(nodeID uint64, _ *api.ReplicaStatus) bool {
		return newer.Nodes[nodeID] != nil || newer.Failures[nodeID] != nil
	}
	for _, replicas := range s.Replicas {
		maps.DeleteFunc(replicas, isReplaced)
	}
	for nodeID, err := range newer.Failures {
		delete(s.Nodes, nodeID)
		s.Failures[nodeID] = err
	}
	maps.Copy(s.Nodes, newer.Nodes)
	for id, replicas := range newer.Replicas {
		if s.AddPartition(newer.Partitions[id]); s.Replicas[id] == nil {
			s.Replicas[id] = replicas
		} else {
			maps.Copy(s.Replicas[id], replicas)
		}
	}
}

// collectLeaders adds to leaders, by partition ID, and returns the nodes that may yet
// report a leader for the other partitions.
func (s *Survey) collectLeaders(leaders map[uint64]*api.ReplicaStatus) (pendingNodeIDs []uint64) {
	pending := map[uint64]bool{}
	for id, partition := range s.Partitions {
		if leaders[id] = cmp.Or(leaders[id], s.findLeader(id)); leaders[id] != nil {
			continue
		}
		voters := slices.DeleteFunc(slices.Clone(partition.Voters), func(nodeID uint64) bool { return s.Nodes[nodeID] == nil })
		if partition.CanAcknowledge(func(nodeID uint64) bool { return s.Nodes[nodeID] != nil }) {
			for _, nodeID := range voters {
				pending[nodeID] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(pending))
}

// findLeader trusts only a leader's own report, and only if no replica has a later term.
func (s *Survey) findLeader(partitionID uint64) (leader *api.ReplicaStatus) {
	term := s.getTerm(partitionID)
	for _, replica := range s.Replicas[partitionID] {
		if replica.State == api.ReplicaState_REPLICA_STATE_LEADER && replica.Route.Term == term {
			leader = replica
		}
	}
	return leader
}

func (s *Survey) getTerm(partitionID uint64) (term uint64) {
	for _, replica := range s.Replicas[partitionID] {
		term = max(term, replica.Route.Term)
	}
	return term
}

// listGaps returns the ranges that partitions, which are in the order of ListPartitions,
// do not cover. Their ID is 0.
func listGaps(partitions []*api.Descriptor) (gaps []*api.Descriptor) {
	var coveredEnd []byte
	for _, partition := range partitions {
		if partition.Id == api.MetadataPartitionID {
			continue
		}
		if bytes.Compare(coveredEnd, partition.Start) < 0 {
			gaps = append(gaps, &api.Descriptor{Start: coveredEnd, End: partition.Start})
		}
		if len(partition.End) == 0 {
			return gaps
		}
		coveredEnd = partition.End
	}
	return append(gaps, &api.Descriptor{Start: coveredEnd})
}

func (s *Survey) buildOverview(nodes []*api.NodeInfo, leaders map[uint64]*api.ReplicaStatus) *Overview {
	overview := &Overview{Metadata: s.summarizePartition(&api.Descriptor{Id: api.MetadataPartitionID}, nil)}
	partitions, leaderCounts := s.ListPartitions(), map[uint64]int{}
	for _, partition := range append(partitions, listGaps(partitions)...) {
		if summary := s.summarizePartition(partition, leaders[partition.Id]); partition.Id == api.MetadataPartitionID {
			overview.Metadata = summary
		} else {
			overview.Partitions = append(overview.Partitions, summary)
			leaderCounts[summary.Route.LeaderId]++
		}
	}
	slices.SortFunc(overview.Partitions, func(a, b PartitionSummary) int {
		return bytes.Compare(a.Route.Partition.Start, b.Route.Partition.Start)
	})
	var diagnostics []*api.Diagnostics
	for _, node := range nodes {
		summary := summarizeNode(node, s.Nodes[node.Id], s.Failures[node.Id])
		summary.LeaderCount, summary.cutLinks = leaderCounts[node.Id], s.describeCutLinks(node.Id)
		summary.Detail = strings.Trim(summary.Detail+"; "+summary.cutLinks, "; ")
		overview.Nodes = append(overview.Nodes, summary)
		diagnostics = append(diagnostics, s.diagnostics[node.Id])
	}
	overview.Diagnostics = api.MergeDiagnostics(diagnostics, api.MaxDiagnosticsLimit)
	overview.Policy = s.getPolicy()
	overview.addViolations(nodes)
	return overview
}

// ListRoutes returns the routes of o.Partitions.
func (o *Overview) ListRoutes() []*api.Route {
	routes := make([]*api.Route, len(o.Partitions))
	for index, partition := range o.Partitions {
		routes[index] = partition.Route
	}
	return routes
}

// FindPartition returns the index in o.Partitions of the partition that holds key.
func (o *Overview) FindPartition(key []byte) int {
	index, isStart := slices.BinarySearchFunc(o.Partitions, key, func(partition PartitionSummary, key []byte) int {
		return bytes.Compare(partition.Route.Partition.Start, key)
	})
	if isStart {
		return index
	}
	return index - 1
}
