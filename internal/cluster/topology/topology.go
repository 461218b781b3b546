// Package topology holds the rule that spreads a partition's replicas over failure domains.
// The founding plan, the placement planner and the report of violations share it.
//
// In order of precedence: in a cluster with at least three regions, no region holds a majority;
// no two replicas share a zone; one replica is in the most preferred leader region.
package topology

import (
	"cmp"
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// minDomainCount is the least number of failure domains of which any one can be lost.
	minDomainCount = 3

	// Each cost exceeds any sum of the lower ones.
	leaderRegionCost = 1
	zoneCost         = 2
	regionCost       = zoneCost * api.MaxVoterCount * api.MaxVoterCount
)

// Location identifies a node's zone and region within one Topology. The zero value is that
// of a node without a zone, which is a failure domain of its own.
type Location struct {
	// region is 0 in a cluster with fewer than minDomainCount regions.
	zone, region int32
	// isLeaderRegion is set in the most preferred region of a policy that has one.
	isLeaderRegion bool
}

// Topology numbers the zones and regions of a cluster, so that the rule compares no strings.
type Topology struct {
	policy    *api.ClusterPolicy
	locations map[string]Location
}

// New returns the topology of nodes in zones. policy may be nil.
func New(zones []string, policy *api.ClusterPolicy) Topology {
	t, regions := Topology{policy, map[string]Location{}}, map[string]int32{}
	for _, zone := range zones {
		if region := api.GetRegion(zone); zone != "" && regions[region] == 0 {
			regions[region] = int32(len(regions) + 1)
		}
	}
	if len(regions) < minDomainCount {
		clear(regions)
	}
	for _, zone := range zones {
		if _, found := t.locations[zone]; !found && zone != "" {
			t.locations[zone] = Location{int32(len(t.locations) + 1), regions[api.GetRegion(zone)], t.hasPreference() && policy.RankZone(zone) == 0}
		}
	}
	return t
}

func (t Topology) hasPreference() bool { return len(t.policy.GetLeaderRegions()) > 0 }

// LocateZone returns the location of a node in zone.
func (t Topology) LocateZone(zone string) Location { return t.locations[zone] }

// GetReplicaCost returns 0 if a replica at self obeys the rule beside others, in a partition that is to
// have voterCount voters, and more the worse it violates it.
func (t Topology) GetReplicaCost(self Location, others []Location, voterCount int) (cost int) {
	regionCount, hasLeaderRegion := 1, self.isLeaderRegion
	for _, other := range others {
		if self.zone != 0 && self.zone == other.zone {
			cost += zoneCost
		}
		if self.region != 0 && self.region == other.region {
			regionCount++
		}
		hasLeaderRegion = hasLeaderRegion || other.isLeaderRegion
	}
	if !hasLeaderRegion && len(others)+1 >= voterCount && t.hasPreference() {
		cost += leaderRegionCost
	}
	return cost + regionCost*max(regionCount-voterCount/2, 0)
}

// GetPartitionCost returns the cost of adding replicas one by one, which their order does not
// affect. A move to a lower GetReplicaCost lowers it, so such moves come to an end.
func (t Topology) GetPartitionCost(replicas []Location, voterCount int) (cost int) {
	for index, replica := range replicas {
		replica.isLeaderRegion = replica.isLeaderRegion || index < len(replicas)-1
		cost += t.GetReplicaCost(replica, replicas[:index], voterCount)
	}
	return cost
}

// GetMinPartitionCost returns the GetPartitionCost that a greedy choice among nodes in zones reaches.
func (t Topology) GetMinPartitionCost(zones []string, voterCount int) int {
	var replicas []Location
	for zones = slices.Clone(zones); len(zones) > 0 && len(replicas) < voterCount; {
		index := slices.Index(zones, slices.MinFunc(zones, func(a, b string) int {
			return cmp.Compare(t.GetReplicaCost(t.locations[a], replicas, voterCount), t.GetReplicaCost(t.locations[b], replicas, voterCount))
		}))
		replicas = append(replicas, t.locations[zones[index]])
		zones = slices.Delete(zones, index, index+1)
	}
	return t.GetPartitionCost(replicas, voterCount)
}

// GetMetadataVoterCount returns the number of voters of the metadata partition on nodes in zones, once
// format.ClusterPolicy is active. It is five unless only three would survive the loss of any failure domain.
func (t Topology) GetMetadataVoterCount(zones []string) int {
	nodeCounts, capacity := map[int32]int{}, 0
	for index, zone := range zones {
		domain := cmp.Or(t.locations[zone].region, t.locations[zone].zone, int32(-index-1))
		if nodeCounts[domain]++; nodeCounts[domain] <= api.MaxVoterCount/2 {
			capacity++
		}
	}
	if len(zones) >= api.MaxVoterCount && (capacity >= api.MaxVoterCount || len(nodeCounts) < minDomainCount) {
		return api.MaxVoterCount
	}
	return t.policy.GetVoterCount()
}
