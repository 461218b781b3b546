// Package topology holds the rule that spreads a partition's replicas over failure domains.
// The founding plan, the placement planner and the report of violations share it.
//
// No two replicas share a zone. In a cluster with at least three regions, no region holds a
// majority, and that takes precedence, since the loss of a region includes its zones.
package topology

import "github.com/handoffdb/handoffdb/api"

const (
	// minRegionCount is the least number of regions of which any one can be lost.
	minRegionCount = 3
	// regionConflictCost exceeds the cost of any number of shared zones.
	regionConflictCost = 2 * api.MaxVoterCount
)

// Location identifies a node's zone and region within one Topology. The zero value is that
// of a node without a zone, which is a failure domain of its own.
type Location struct{ zone, region int32 }

// Topology numbers the zones and regions of a cluster, so that the rule compares no strings.
type Topology struct {
	locations map[string]Location
}

// New returns the topology of nodes in zones.
func New(zones []string) Topology {
	t, regions := Topology{map[string]Location{}}, map[string]int32{}
	for _, zone := range zones {
		if region := api.GetRegion(zone); zone != "" && regions[region] == 0 {
			regions[region] = int32(len(regions) + 1)
		}
	}
	if len(regions) < minRegionCount {
		clear(regions)
	}
	for _, zone := range zones {
		if _, found := t.locations[zone]; !found && zone != "" {
			t.locations[zone] = Location{int32(len(t.locations) + 1), regions[api.GetRegion(zone)]}
		}
	}
	return t
}

// Locate returns the location of a node in zone.
func (t Topology) Locate(zone string) Location { return t.locations[zone] }

// Overlap counts the other replicas of a partition that share failure domains with one replica.
type Overlap struct{ zoneCount, regionCount int }

// AddReplica counts another replica at other for the one at self.
func (o *Overlap) AddReplica(self, other Location) {
	if self.zone != 0 && self.zone == other.zone {
		o.zoneCount++
	}
	if self.region != 0 && self.region == other.region {
		o.regionCount++
	}
}

// GetCost returns 0 if the replica obeys the rule in a partition with voterCount voters, and
// more the worse it violates it. A move to a lower cost lowers a sum over the whole
// partition, so such moves come to an end.
func (o Overlap) GetCost(voterCount int) int {
	return regionConflictCost*max(o.regionCount+1-voterCount/2, 0) + o.zoneCount
}
