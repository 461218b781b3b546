package topology

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// minAffectedCount distinguishes an event of a failure domain from one of a machine.
const minAffectedCount = 2

// Census counts the nodes of each zone and region, and those of them that are in some state,
// such as unreachable or drained.
type Census map[domain]domainCount

type domain struct {
	name     string
	isRegion bool
}

type domainCount struct{ nodeCount, affectedCount int }

func listDomains(zone string) []domain {
	if zone == "" {
		return nil
	}
	return []domain{{zone, false}, {api.GetRegion(zone), true}}
}

// AddNode counts a node in zone.
func (c Census) AddNode(zone string, isAffected bool) {
	for _, key := range listDomains(zone) {
		count := c[key]
		if count.nodeCount++; isAffected {
			count.affectedCount++
		}
		c[key] = count
	}
}

// IsMostlyAffected reports whether most nodes of zone or of its region, and at least two, are affected.
func (c Census) IsMostlyAffected(zone string) bool {
	return slices.ContainsFunc(listDomains(zone), func(key domain) bool { return c[key].affectedCount >= max(minAffectedCount, c[key].nodeCount/2+1) })
}

// IsFullyAffected reports whether all nodes of zone or of its region, and at least two, are affected.
func (c Census) IsFullyAffected(zone string) bool {
	return slices.ContainsFunc(listDomains(zone), func(key domain) bool { return c[key].affectedCount >= max(minAffectedCount, c[key].nodeCount) })
}
