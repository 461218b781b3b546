package topology

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

// Violation is how a cluster departs from its policy.
type Violation string

const (
	// ViolationReplicaCount is a partition with another number of replicas than the policy's.
	ViolationReplicaCount Violation = "replica_count"
	// ViolationPlacement is a partition whose replicas could be spread better.
	ViolationPlacement Violation = "placement"
	// ViolationLeaderRegion is a leader with an available voter in a more preferred region.
	ViolationLeaderRegion Violation = "leader_region"
)

// Checker finds the violations that the nodes of a cluster could avoid, if all were up.
type Checker struct {
	topology       Topology
	locations      map[uint64]Location
	user, metadata target
}

// target is the best possible placement of a partition.
type target struct{ voterCount, cost int }

// NewChecker returns the checker of a cluster with nodes. policy may be nil.
func NewChecker(nodes []*api.NodeInfo, policy *api.ClusterPolicy, formatVersion uint32) *Checker {
	zones := make([]string, len(nodes))
	for index, node := range nodes {
		zones[index] = node.Zone
	}
	c := &Checker{topology: New(zones, policy), locations: map[uint64]Location{}}
	for _, node := range nodes {
		c.locations[node.Id] = c.topology.LocateZone(node.Zone)
	}
	newTarget := func(voterCount int) target {
		return target{voterCount, c.topology.GetMinPartitionCost(zones, voterCount)}
	}
	c.user = newTarget(policy.GetVoterCount())
	if c.metadata = c.user; format.IsActive(format.ClusterPolicy, formatVersion) {
		c.metadata = newTarget(c.topology.GetMetadataVoterCount(zones))
	}
	return c
}

// CheckPartition returns the violation of partition after its move in progress, or "".
func (c *Checker) CheckPartition(partition *api.Descriptor) Violation {
	expected, replicas := c.user, make([]Location, 0, api.MaxVoterCount)
	if partition.Id == api.MetadataPartitionID {
		expected = c.metadata
	}
	for _, id := range partition.ListReplicas() {
		if id != partition.Leaving {
			replicas = append(replicas, c.locations[id])
		}
	}
	switch {
	case len(c.locations) < expected.voterCount:
	case len(replicas) != expected.voterCount:
		return ViolationReplicaCount
	case c.topology.GetPartitionCost(replicas, expected.voterCount) > expected.cost:
		return ViolationPlacement
	}
	return ""
}
