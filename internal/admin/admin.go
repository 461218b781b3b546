// Package admin inspects a cluster and changes the placement of its partitions.
//
// An Admin is safe for concurrent use. Requests to a partition are retried until
// their context ends. All blocking goes through the platform of Connect's context.
package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/router"
)

const (
	// leaderTimeout is how long a listing waits for one partition's leader. It
	// exceeds a failover.
	leaderTimeout = 2 * time.Second
	// NodeTimeout is how long a node may take to answer a request to itself.
	NodeTimeout = 5 * time.Second
	// drainPollInterval is short against the duration of a drain.
	drainPollInterval = 10 * time.Millisecond
	movePollInterval  = 50 * time.Millisecond
)

// Admin is an administrative connection to a cluster.
type Admin struct {
	platform platform.Platform
	router   *router.Router
	// metadataTimeout bounds one request to the metadata partition. 0 is unlimited.
	metadataTimeout time.Duration
}

// Connect contacts the cluster at config.Endpoints.
func Connect(ctx context.Context, config client.Config) (*Admin, error) {
	return connectWithQuery(ctx, config, &api.GetRoutes{})
}

// ConnectToMetadata is Connect for a short use of the metadata partition. It fetches no other route in advance.
func ConnectToMetadata(ctx context.Context, config client.Config) (*Admin, error) {
	return connectWithQuery(ctx, config, &api.GetRoutes{PartitionId: api.MetadataPartitionID})
}

func connectWithQuery(ctx context.Context, config client.Config, query *api.GetRoutes) (*Admin, error) {
	routes, err := router.ConnectWithQuery(ctx, config.Endpoints, config.TLS, config.ClusterIdentity, query)
	if err != nil {
		return nil, err
	}
	return &Admin{platform.FromContext(ctx), routes, metadataTimeout}, nil
}

// WithMetadataTimeout returns an Admin with the same connections, whose requests to the metadata
// partition fail after timeout. 0 is unlimited.
func (a *Admin) WithMetadataTimeout(timeout time.Duration) *Admin {
	return &Admin{a.platform, a.router, timeout}
}

// GetClusterIdentity returns the identity of the cluster, or "" at format version 1.
func (a *Admin) GetClusterIdentity() api.ClusterIdentity { return a.router.GetClusterIdentity() }

// GetRouter returns the connections, for requests that Admin has no method for.
func (a *Admin) GetRouter() *router.Router { return a.router }

// GetPlatform returns the source of time and randomness.
func (a *Admin) GetPlatform() platform.Platform { return a.platform }

// Close closes the connections.
func (a *Admin) Close() error {
	a.router.Close()
	return nil
}

// ListPartitions returns the route of each user partition, in key order, as its
// serving leader reports it. LeaderId is 0 if no leader answered in 2 seconds.
func (a *Admin) ListPartitions(ctx context.Context) ([]*api.Route, error) {
	var routes []*api.Route
	err := a.router.VisitRange(ctx, nil, nil, router.NewLocateRequest(0), leaderTimeout, func(call *router.Call) error {
		if errors.Is(call.Err, router.ErrDeadline) {
			routes = append(routes, &api.Route{Partition: a.router.GetRoute(call.Request.PartitionId).Partition})
			return nil
		}
		routes = append(routes, call.Response.GetRoute())
		return call.Err
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(routes, func(a, b *api.Route) int { return bytes.Compare(a.Partition.Start, b.Partition.Start) })
	return routes, nil
}

// LocateKey returns the route of key's partition, as its serving leader reports it.
func (a *Admin) LocateKey(ctx context.Context, key []byte) (*api.Route, error) {
	for {
		span, err := a.router.Lookup(ctx, key, 0)
		if err != nil {
			return nil, err
		}
		route, err := a.LocatePartition(ctx, span.Id)
		if err != nil || route.Partition.ContainsKey(key) {
			return route, err
		}
	}
}

// LocatePartition returns a partition's route, as its serving leader reports it.
func (a *Admin) LocatePartition(ctx context.Context, partitionID uint64) (*api.Route, error) {
	return a.callForRoute(ctx, router.NewLocateRequest(partitionID))
}

// TransferLeader returns once nodeID serves as the partition's leader.
func (a *Admin) TransferLeader(ctx context.Context, partitionID, nodeID uint64) (*api.Route, error) {
	return a.callWithFence(ctx, partitionID, func(route *api.Route) *api.Request {
		return &api.Request{Body: &api.Request_TransferLeader{TransferLeader: &api.TransferLeader{NodeId: nodeID, Term: max(route.GetTerm(), 1)}}}
	})
}

// SplitPartition makes key the start of a partition, if it is not already, and returns
// that partition's route once it serves. It needs the metadata group.
func (a *Admin) SplitPartition(ctx context.Context, key []byte) (*api.Route, error) {
	return a.SplitUnderFence(ctx, 0, key)
}

// SplitUnderFence is SplitPartition for a partition that generation has fenced, or for any if that is 0.
func (a *Admin) SplitUnderFence(ctx context.Context, generation uint64, key []byte) (*api.Route, error) {
	route, err := a.LocateKey(ctx, key)
	if err != nil || bytes.Equal(route.Partition.Start, key) {
		return route, err
	}
	childID, err := a.AllocatePartitionID(ctx)
	if err != nil {
		return nil, err
	}
	_, err = a.callForRoute(ctx, &api.Request{
		PartitionId:       route.Partition.Id,
		RestoreGeneration: generation,
		Body:              &api.Request_Split{Split: &api.Split{Key: key, ChildId: childID}},
	})
	if err != nil {
		return nil, err
	}
	return a.LocateKey(ctx, key)
}

// FindSplitKey asks the replica on nodeID for a key that about halves the partition.
func (a *Admin) FindSplitKey(ctx context.Context, partitionID, nodeID uint64) ([]byte, error) {
	request := &api.Request{Body: &api.Request_FindSplitKey{FindSplitKey: &api.FindSplitKey{PartitionId: partitionID}}}
	response, err := a.router.CallNode(ctx, nodeID, request, NodeTimeout)
	return response.GetSplitKey(), err
}

var errDrained = errors.New("is drained or being decommissioned")

// CheckDestination returns an error if nodeID is unreachable or drained. A decommission
// may be about to remove a drained node.
func (a *Admin) CheckDestination(ctx context.Context, nodeID uint64) error {
	status, err := a.QueryNodeStatus(ctx, nodeID, &api.GetNodeStatus{LeadersOnly: true})
	if err != nil {
		return fmt.Errorf("the destination is unavailable: %w", err)
	}
	if status.Draining {
		return fmt.Errorf("node %d %w", nodeID, errDrained)
	}
	return nil
}

// MoveReplica starts to replace a replica. The partition's leader completes the move.
// It refuses a drained destination.
func (a *Admin) MoveReplica(ctx context.Context, partitionID, fromNodeID, toNodeID uint64) (*api.Route, error) {
	// An unreachable destination does not become a voter, so the leader decides.
	if err := a.CheckDestination(ctx, toNodeID); errors.Is(err, errDrained) {
		return nil, err
	}
	return a.RequestMove(ctx, partitionID, fromNodeID, toNodeID)
}

// RequestMove is MoveReplica without the check of the destination, for a caller that
// has just checked or observed it.
func (a *Admin) RequestMove(ctx context.Context, partitionID, fromNodeID, toNodeID uint64) (*api.Route, error) {
	return a.RequestReplicaChange(ctx, partitionID, &api.MoveReplica{FromNodeId: fromNodeID, ToNodeId: toNodeID})
}

// RequestReplicaChange is RequestMove for any kind of move.
func (a *Admin) RequestReplicaChange(ctx context.Context, partitionID uint64, move *api.MoveReplica) (*api.Route, error) {
	return a.callWithFence(ctx, partitionID, func(route *api.Route) *api.Request {
		fenced := proto.CloneOf(move)
		fenced.Generation = max(route.GetPartition().GetGeneration(), 1)
		return &api.Request{Body: &api.Request_MoveReplica{MoveReplica: fenced}}
	})
}

// WaitForMove returns once the partition has no replica on fromNodeID, and a voter
// on toNodeID.
func (a *Admin) WaitForMove(ctx context.Context, partitionID, fromNodeID, toNodeID uint64) (*api.Route, error) {
	for {
		route, err := a.LocatePartition(ctx, partitionID)
		partition := route.GetPartition()
		if err != nil || !partition.HasReplica(fromNodeID) && partition.HasVoter(toNodeID) {
			return route, err
		}
		if !partition.HasReplica(toNodeID) || partition.HasReplica(fromNodeID) && partition.Leaving != fromNodeID {
			return nil, fmt.Errorf("another move took over: partition %d has replicas on nodes %v", partitionID, partition.ListReplicas())
		}
		if err := a.platform.Sleep(ctx, movePollInterval); err != nil {
			return nil, fmt.Errorf("the move of partition %d continues, with nodes %v still catching up: %w", partitionID, partition.Learners, err)
		}
	}
}

func (a *Admin) callForRoute(ctx context.Context, request *api.Request) (*api.Route, error) {
	response, err := a.callPartition(ctx, request)
	return response.GetRoute(), err
}

// callWithFence builds a request for the cached route, and again for the leader's route while it is outdated.
func (a *Admin) callWithFence(ctx context.Context, partitionID uint64, newRequest func(*api.Route) *api.Request) (*api.Route, error) {
	for route := a.router.GetRoute(partitionID); ; {
		request := newRequest(route)
		request.PartitionId = partitionID
		response, err := a.callPartition(ctx, request)
		if route = response.GetRoute(); !response.GetIsOutdated() {
			return route, err
		}
	}
}

func (a *Admin) callPartition(ctx context.Context, request *api.Request) (*api.Response, error) {
	if request.PartitionId == 0 {
		return nil, errors.New("partition ID is 0, expected a positive number")
	}
	return a.router.Call(ctx, request, 0)
}

// VisitLeaders sends request to every user partition that has a leader. It skips the others,
// each of which would occupy one of the parallel calls for leaderTimeout.
func (a *Admin) VisitLeaders(ctx context.Context, request *api.Request, visit func(*router.Call) error) error {
	nodes, err := a.ListNodes(ctx)
	if err != nil {
		return err
	}
	s, leaders, err := a.surveyLeaders(ctx, nodes, &api.GetNodeStatus{})
	if err != nil {
		return err
	}
	// This fills the cache, from which the calls take their routes.
	if _, err := a.router.LookupRange(ctx, nil, nil, 0); err != nil {
		return err
	}
	spans := slices.DeleteFunc(s.ListPartitions(), func(span *api.Descriptor) bool { return span.Id == api.MetadataPartitionID || leaders[span.Id] == nil })
	return a.router.VisitSpans(ctx, spans, nil, nil, request, leaderTimeout, func(call *router.Call) error {
		if errors.Is(call.Err, router.ErrDeadline) {
			return nil
		}
		return visit(call)
	})
}

// ListNodes returns the members of the cluster, ordered by ID.
func (a *Admin) ListNodes(ctx context.Context) ([]*api.NodeInfo, error) {
	return a.router.ListNodes(ctx)
}

// GetNodeStatus asks a node for its status. It fails if the node is unreachable.
func (a *Admin) GetNodeStatus(ctx context.Context, nodeID uint64) (*api.NodeStatus, error) {
	return a.QueryNodeStatus(ctx, nodeID, &api.GetNodeStatus{WithSizes: true})
}

// QueryNodeStatus is like GetNodeStatus, but returns only what query selects. Without
// sizes, the node answers from memory.
func (a *Admin) QueryNodeStatus(ctx context.Context, nodeID uint64, query *api.GetNodeStatus) (*api.NodeStatus, error) {
	response, err := a.fetchStatusPages(ctx, nodeID, query)
	return response.GetNodeStatus(), err
}

// Drain returns once the node leads no partition. The node takes no leadership
// until Undrain, even if Drain fails while it waits.
func (a *Admin) Drain(ctx context.Context, nodeID uint64) error {
	status, err := a.setDraining(ctx, nodeID, true)
	for err == nil && status.LeaderCount > 0 {
		if !status.Draining {
			return fmt.Errorf("node %d was undrained while it led %d partitions", nodeID, status.LeaderCount)
		}
		leaderCount := status.LeaderCount
		if err = a.platform.Sleep(ctx, drainPollInterval); err == nil {
			status, err = a.QueryNodeStatus(ctx, nodeID, &api.GetNodeStatus{LeadersOnly: true})
		}
		if err != nil {
			return fmt.Errorf("node %d is draining, but still leads %d partitions: %w", nodeID, leaderCount, err)
		}
	}
	return err
}

// Undrain lets the node lead partitions again.
func (a *Admin) Undrain(ctx context.Context, nodeID uint64) error {
	_, err := a.setDraining(ctx, nodeID, false)
	return err
}

// setDraining returns the first page of the node's status.
func (a *Admin) setDraining(ctx context.Context, nodeID uint64, isEnabled bool) (*api.NodeStatus, error) {
	// The request names no node, so it would act on any that has the address.
	if _, err := a.QueryNodeStatus(ctx, nodeID, &api.GetNodeStatus{LeadersOnly: true}); err != nil {
		return nil, err
	}
	for version := uint64(1); ; {
		response, err := a.callMember(ctx, nodeID, &api.Request{Body: &api.Request_Drain{Drain: &api.Drain{Enabled: isEnabled, MinPartitionId: 1, Version: version}}})
		if version = response.GetNextDrainVersion(); err != nil || version == 0 {
			return response.GetNodeStatus(), err
		}
	}
}

// callMember sends a request that is answered with a status, and checks who has answered.
func (a *Admin) callMember(ctx context.Context, nodeID uint64, request *api.Request) (*api.Response, error) {
	response, err := a.router.CallNode(ctx, nodeID, request, NodeTimeout)
	if actualID := response.GetNodeStatus().GetNode().GetId(); err == nil && actualID != nodeID {
		return nil, fmt.Errorf("node %d is unreachable: node %d has taken over its address", nodeID, actualID)
	}
	return response, err
}
