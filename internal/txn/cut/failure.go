package cut

import (
	"maps"
	"slices"
)

// InterruptCuts ends the unreleased attempts on this loop after nodeID has become unhealthy. They may
// wait for that node, and its earlier pauses may have extended their timeouts to seconds.
//
// A group does not know the nodes of its cut. Each node therefore interrupts it at most once,
// so that the repeated failures of an uninvolved one cannot starve the snapshot.
func (r *Groups) InterruptCuts(nodeID uint64) {
	for _, cutID := range slices.Sorted(maps.Keys(r.groupsByCutID)) {
		group := r.groupsByCutID[cutID]
		if group.attempt == nil || group.attempt.phase > attemptBlocking || slices.Contains(group.failedNodeIDs, nodeID) {
			continue
		}
		group.failedNodeIDs = append(group.failedNodeIDs, nodeID)
		group.attempt.fail()
		// The coordinator also releases the nodes that do not monitor nodeID.
		for _, barrier := range group.attempt.barriers {
			if k := barrier.member.service.coordinatorsBySnapshotID[barrier.member.snapshotID]; k != nil && k.blockedGroups != nil {
				k.retry()
			}
		}
	}
}
