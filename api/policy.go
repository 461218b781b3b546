package api

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
)

const (
	// MaxVoterCount is the higher of the two replica counts of a policy. ReplicaCount is the other.
	MaxVoterCount = 5
	// regionSeparator joins regions of equal rank in one entry of ClusterPolicy.LeaderRegions.
	regionSeparator = "+"
)

// GetRegion returns the REGION of a zone REGION/ZONE. A zone without a slash is a region of its own.
func GetRegion(zone string) string {
	region, _, _ := strings.Cut(zone, "/")
	return region
}

// GetVoterCount returns the number of voters of a user partition.
func (p *ClusterPolicy) GetVoterCount() int { return cmp.Or(int(p.GetReplicaCount()), ReplicaCount) }

// RankZone returns the index of zone's region in LeaderRegions, or their length if it is not
// listed. A leader belongs on a voter with the lowest rank.
func (p *ClusterPolicy) RankZone(zone string) (rank int) {
	for _, entry := range p.GetLeaderRegions() {
		if slices.Contains(strings.Split(entry, regionSeparator), GetRegion(zone)) {
			break
		}
		rank++
	}
	return rank
}

// ComparePolicies orders policies from old to new. Two have one generation only after an
// unsafe recovery of the metadata partition, and their content then decides.
func ComparePolicies(a, b *ClusterPolicy) int {
	if order := cmp.Compare(a.GetGeneration(), b.GetGeneration()); order != 0 || a.GetGeneration() == 0 {
		return order
	}
	return bytes.Compare(MustMarshal(a), MustMarshal(b))
}

// SelectNewerPolicy returns a unless b is newer. Either may be nil.
func SelectNewerPolicy(a, b *ClusterPolicy) *ClusterPolicy {
	if ComparePolicies(a, b) < 0 {
		return b
	}
	return a
}

// CheckNodes returns an error unless a cluster of nodes can follow the policy.
func (p *ClusterPolicy) CheckNodes(nodes []*NodeInfo) error {
	switch count := p.GetVoterCount(); {
	case count == ReplicaCount:
	case count != MaxVoterCount:
		return fmt.Errorf("the replica count is %d, expected %d or %d", count, ReplicaCount, MaxVoterCount)
	case len(nodes) < count:
		return fmt.Errorf("%d replicas need at least %[1]d nodes, but the cluster has %d", count, len(nodes))
	}
	var listed []string
	for _, entry := range p.GetLeaderRegions() {
		for region := range strings.SplitSeq(entry, regionSeparator) {
			if region == "" || !slices.ContainsFunc(nodes, func(node *NodeInfo) bool { return GetRegion(node.Zone) == region }) {
				return fmt.Errorf("no node is in leader region %.64q; a node's zone has the form REGION/ZONE", region)
			}
			if slices.Contains(listed, region) {
				return fmt.Errorf("leader region %q is listed twice", region)
			}
			listed = append(listed, region)
		}
	}
	return nil
}

// Describe returns the policy as a phrase for an operator.
func (p *ClusterPolicy) Describe() string {
	if len(p.GetLeaderRegions()) == 0 {
		return fmt.Sprintf("%d replicas, leaders in any region", p.GetVoterCount())
	}
	return fmt.Sprintf("%d replicas, leaders in %s", p.GetVoterCount(), strings.Join(p.LeaderRegions, ", then "))
}
