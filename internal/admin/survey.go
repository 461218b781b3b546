package admin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/router"
)

// Survey is what the nodes report about their replicas, without any leader's help.
type Survey struct {
	// Nodes holds the status of each node that has answered, and Failures the others.
	Nodes    map[uint64]*api.NodeStatus
	Failures map[uint64]error
	// Partitions holds the newest descriptors, and Replicas the statuses by partition and node ID.
	Partitions map[uint64]*api.Descriptor
	Replicas   map[uint64]map[uint64]*api.ReplicaStatus
	// diagnostics holds nil for a node that has sent none.
	diagnostics map[uint64]*api.Diagnostics
}

// queryNodes fails only if ctx ends or a node refuses the request.
func (a *Admin) queryNodes(ctx context.Context, nodeIDs []uint64, query *api.GetNodeStatus) (*Survey, error) {
	s := &Survey{map[uint64]*api.NodeStatus{}, map[uint64]error{}, map[uint64]*api.Descriptor{}, map[uint64]map[uint64]*api.ReplicaStatus{}, map[uint64]*api.Diagnostics{}}
	responses := make([]*api.Response, len(nodeIDs))
	errs := platform.RunTasks(ctx, leaderTimeout, nodeIDs, func(ctx context.Context, index int) (err error) {
		responses[index], err = a.fetchStatusPages(ctx, nodeIDs[index], query)
		return err
	})
	for index, nodeID := range nodeIDs {
		err := errs[index]
		if ctx.Err() != nil || router.GetErrorCode(err) == api.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
			return nil, cmp.Or(err, ctx.Err())
		} else if err != nil {
			if errors.Is(err, context.Canceled) {
				err = fmt.Errorf("node %d has not answered within %v", nodeID, leaderTimeout)
			}
			s.Failures[nodeID] = err
			continue
		}
		s.Nodes[nodeID], s.diagnostics[nodeID] = responses[index].NodeStatus, responses[index].Diagnostics
		for _, replica := range s.Nodes[nodeID].Replicas {
			partition := replica.Route.Partition
			if s.AddPartition(partition); s.Replicas[partition.Id] == nil {
				s.Replicas[partition.Id] = map[uint64]*api.ReplicaStatus{}
			}
			s.Replicas[partition.Id][nodeID] = replica
		}
	}
	return s, nil
}

// AddPartition stores partition, unless a newer descriptor is known.
func (s *Survey) AddPartition(partition *api.Descriptor) {
	if known := s.Partitions[partition.Id]; known == nil || known.Generation < partition.Generation {
		s.Partitions[partition.Id] = partition
	}
}

// GetLastPartitionID returns the highest ID of a user partition.
func (s *Survey) GetLastPartitionID() (lastID uint64) {
	for id := range s.Partitions {
		if id < api.MetadataPartitionID {
			lastID = max(lastID, id)
		}
	}
	return lastID
}

// SurveyCluster also finds the partitions that have no replica on a reachable node.
func (a *Admin) SurveyCluster(ctx context.Context) (*Survey, error) {
	return a.queryCluster(ctx, &api.GetNodeStatus{})
}

func (a *Admin) queryCluster(ctx context.Context, statusQuery *api.GetNodeStatus) (*Survey, error) {
	nodes, err := a.ListNodes(ctx)
	if err != nil {
		return nil, err
	}
	s, err := a.queryNodes(ctx, listNodeIDs(nodes), statusQuery)
	if err != nil {
		return nil, err
	}
	if len(s.Nodes) == 0 {
		return nil, errors.Join(slices.Collect(maps.Values(s.Failures))...)
	}
	return s, a.addDirectory(ctx, s, slices.Min(slices.Collect(maps.Keys(s.Nodes))))
}

func listNodeIDs(nodes []*api.NodeInfo) (nodeIDs []uint64) {
	for _, node := range nodes {
		nodeIDs = append(nodeIDs, node.Id)
	}
	return nodeIDs
}

// addDirectory adds the partitions that nodeID knows of.
func (a *Admin) addDirectory(ctx context.Context, s *Survey, nodeID uint64) error {
	for query := (&api.GetRoutes{PartitionId: api.MetadataPartitionID}); query != nil; {
		response, err := a.router.CallNode(ctx, nodeID, &api.Request{Body: &api.Request_GetRoutes{GetRoutes: query}}, NodeTimeout)
		if err != nil {
			return err
		}
		var last *api.Descriptor
		for _, route := range response.GetRoutes().GetRoutes() {
			last = route.Partition
			s.AddPartition(last)
		}
		switch {
		case query.PartitionId != 0:
			query = &api.GetRoutes{}
		case len(last.GetEnd()) > 0 && bytes.Compare(last.Start, query.Start) > 0:
			query = &api.GetRoutes{Start: last.Start}
		default:
			query = nil
		}
	}
	return nil
}

// ListPartitions returns the user partitions in key order, and then the metadata partition.
func (s *Survey) ListPartitions() []*api.Descriptor {
	return slices.SortedFunc(maps.Values(s.Partitions), func(a, b *api.Descriptor) int {
		if a.Id == api.MetadataPartitionID || b.Id == api.MetadataPartitionID {
			return cmp.Compare(a.Id, b.Id)
		}
		return bytes.Compare(a.Start, b.Start)
	})
}

// describeOutage returns the reason that the replicas give, or "".
func (s *Survey) describeOutage(partition *api.Descriptor) (reason string) {
	for _, nodeID := range partition.ListReplicas() {
		if replica := s.Replicas[partition.Id][nodeID]; reason == "" || len(replica.GetMarkedVoters()) > 0 {
			reason = replica.GetDetail()
		}
	}
	return reason
}
