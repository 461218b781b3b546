package unsaferecovery

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
)

// Diverged logs can split off partitions that share an ID or a start. A plan replaces the
// partitions of each such start by a new one, which takes the rows of their best replica.

// startGroup holds what a survey has of the user partitions with one start.
type startGroup struct {
	// partitions holds the newest descriptors, by ID.
	partitions map[uint64]*api.Descriptor
	// source is the best replica with state, or nil.
	source   *api.ReplicaStatus
	sourceID uint64

	hasLeader, isBlocked bool
}

func (g *startGroup) addPartition(partition *api.Descriptor) {
	if known := g.partitions[partition.Id]; known == nil || known.Generation < partition.Generation {
		g.partitions[partition.Id] = partition
	}
}

func (g *startGroup) addReplica(nodeID uint64, replica *api.ReplicaStatus) {
	g.hasLeader = g.hasLeader || replica.State == api.ReplicaState_REPLICA_STATE_LEADER
	g.isBlocked = g.isBlocked || len(replica.MarkedVoters) > 0
	if replica.Log == nil || replica.AppliedIndex == 0 {
		return
	}
	best := g.source.GetLog()
	order := cmp.Compare(best.GetPartition().GetUnsafeRecoveryCount(), replica.Log.Partition.GetUnsafeRecoveryCount())
	if order < 0 || order == 0 && best.GetLast().IsOlderThan(replica.Log.Last) {
		g.source, g.sourceID = replica, nodeID
	}
}

func groupByStart(s *admin.Survey) map[string]*startGroup {
	groups := map[string]*startGroup{}
	addPartition := func(partition *api.Descriptor) *startGroup {
		start := string(partition.Start)
		if groups[start] == nil {
			groups[start] = &startGroup{partitions: map[uint64]*api.Descriptor{}}
		}
		groups[start].addPartition(partition)
		return groups[start]
	}
	for id, partition := range s.Partitions {
		if id == api.MetadataPartitionID {
			continue
		}
		addPartition(partition)
		for _, nodeID := range slices.Sorted(maps.Keys(s.Replicas[id])) {
			replica := s.Replicas[id][nodeID]
			addPartition(cmp.Or(replica.GetLog().GetPartition(), replica.Route.Partition)).addReplica(nodeID, replica)
		}
	}
	return groups
}

// findConflictingSplits returns, by start, the groups that need a replacement.
func findConflictingSplits(s *admin.Survey) (map[string]*startGroup, error) {
	groups, useCounts := groupByStart(s), map[uint64]int{}
	for _, group := range groups {
		for id, partition := range group.partitions {
			useCounts[id]++
			// An interrupted run may have replaced only one of two partitions with an ID.
			for _, replacedID := range partition.ReplacedIds {
				if useCounts[replacedID]++; group.partitions[replacedID] != nil {
					return nil, fmt.Errorf("a node has yet to delete the replaced partition %d: %w", replacedID, errUnsettled)
				}
			}
		}
	}
	maps.DeleteFunc(groups, func(_ string, group *startGroup) bool {
		hasSharedID := slices.ContainsFunc(slices.Collect(maps.Keys(group.partitions)), func(id uint64) bool { return useCounts[id] > 1 })
		return !hasSharedID && (len(group.partitions) == 1 || group.hasLeader || !group.isBlocked)
	})
	return groups, nil
}

// listPlannedPartitions is ListPartitions, with one descriptor for each start of conflicts.
func listPlannedPartitions(s *admin.Survey, conflicts map[string]*startGroup) []*api.Descriptor {
	partitions := slices.DeleteFunc(s.ListPartitions(), func(partition *api.Descriptor) bool {
		return partition.Id != api.MetadataPartitionID && conflicts[string(partition.Start)] != nil
	})
	for _, group := range conflicts {
		partition := group.partitions[cmp.Or(group.source.GetLog().GetPartition().GetId(), slices.Min(slices.Collect(maps.Keys(group.partitions))))]
		index, _ := slices.BinarySearchFunc(partitions[:len(partitions)-1], partition, func(a, b *api.Descriptor) int { return bytes.Compare(a.Start, b.Start) })
		partitions = slices.Insert(partitions, index, partition)
	}
	return partitions
}

// addReplacement plans a new partition with the range and the replicas of partition, in place of group.
func (p *Plan) addReplacement(partition *api.Descriptor, group *startGroup) error {
	if group.hasLeader {
		return fmt.Errorf("another partition has its ID, but it still serves: %w", errUnsettled)
	}
	replacement := proto.CloneOf(partition)
	replacement.Id, replacement.Generation = p.newProvisionalID(), 0
	replacement.ReplacedIds = slices.Sorted(maps.Keys(group.partitions))
	recovery := &PartitionRecovery{Partition: replacement, LostVoters: slices.Sorted(slices.Values(partition.ListReplicas()))}
	if group.source == nil {
		p.selectSource(recovery)
	} else {
		replacement.Generation = partition.Generation
		recovery.SourceID, recovery.source, recovery.sourcePartitionID = group.sourceID, group.source, partition.Id
		recovery.Partition = p.assignReplicas(replacement, group.sourceID)
	}
	p.Partitions = append(p.Partitions, recovery)
	return nil
}

// findReplacement returns the entry that replaces partition, which may be nil, or nil.
func (p *Plan) findReplacement(partition *api.Descriptor) *PartitionRecovery {
	p.updateIndex()
	for _, recovery := range p.replacements {
		if recovery.Partition.Replaces(partition) {
			return recovery
		}
	}
	return nil
}

// listReplacedIDs returns the partitions that do not exist once the plan is carried out.
func (p *Plan) listReplacedIDs() (ids []uint64) {
	for _, recovery := range p.Partitions {
		ids = append(ids, recovery.Partition.ReplacedIds...)
	}
	return ids
}
