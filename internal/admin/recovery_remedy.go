package admin

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// completeRemedies makes each suggested "partition recover" name all nodes that the command requires: the silent
// replicas of every partition that has no leader or waits for a node. A replica knows only those of its own partition.
func (s *Survey) completeRemedies(leaders map[uint64]*api.ReplicaStatus) {
	var requiredIDs []uint64
	silentCounts := map[*api.ReplicaStatus]int{}
	for id, partition := range s.Partitions {
		silentIDs := slices.DeleteFunc(partition.ListReplicas(), func(nodeID uint64) bool { return s.Nodes[nodeID] != nil })
		if len(silentIDs) == 0 {
			continue
		}
		isWaiting := leaders[id] == nil
		for _, replica := range s.Replicas[id] {
			if api.RecoveryRemedyPattern.MatchString(replica.Detail) {
				isWaiting, silentCounts[replica] = true, len(silentIDs)
			}
		}
		if isWaiting {
			requiredIDs = append(requiredIDs, silentIDs...)
		}
	}
	requiredIDs = slices.Compact(slices.Sorted(slices.Values(requiredIDs)))
	remedy := api.FormatRecoveryRemedy(requiredIDs, false)
	for replica, silentCount := range silentCounts {
		if silentCount < len(requiredIDs) {
			replica.Detail = api.RecoveryRemedyPattern.ReplaceAllLiteralString(replica.Detail, remedy)
		}
	}
}
