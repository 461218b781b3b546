package unsaferecovery

import (
	"bytes"
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// A split leaves a commit's record in the lower half, although the upper half may have its rows.
// If that half resumes from before the split, the record no longer shows that the rows exist.

// listRecoveriesWithAncestors returns the entries that resume from before their split.
func (p *Plan) listRecoveriesWithAncestors() []*PartitionRecovery {
	return slices.DeleteFunc(slices.Clone(p.Partitions), func(recovery *PartitionRecovery) bool { return len(recovery.ancestorIDs) == 0 })
}

// listLostDescendants returns those of candidates that may have been split off ancestor, and that
// resume without the rows of its commits.
func listLostDescendants(candidates []*PartitionRecovery, ancestor *api.Descriptor) (descendants []*api.Descriptor) {
	for _, recovery := range candidates {
		// The source of a child has the rows of its own surviving commits, and of its ancestors'.
		isInSource := recovery.isChild && bytes.Compare(ancestor.Start, recovery.source.Log.Partition.Start) <= 0
		if recovery.deletesSource && ancestor.Id == recovery.source.Log.Partition.Id {
			// The commits of that partition survive in a later replica.
			isInSource = false
		}
		if recovery.mayLoseRows() && slices.Contains(recovery.ancestorIDs, ancestor.Id) && !isInSource {
			descendants = append(descendants, recovery.Partition)
		}
	}
	return descendants
}

// mayLackSplitOffRows reports whether record is a commit at which partition was a participant, and
// may have held the range of one of lostDescendants.
func (p *Plan) mayLackSplitOffRows(record *api.IncompleteTransaction, partition *api.Descriptor, lostDescendants []*api.Descriptor) bool {
	if record.State != api.CommittedState || !slices.Contains(record.Participants, partition.Id) {
		return false
	}
	return slices.ContainsFunc(lostDescendants, func(descendant *api.Descriptor) bool {
		followsSplit := record.MinRangeGeneration >= partition.RangeGeneration && !partition.ContainsKey(descendant.Start)
		// The ranges of a commit's participants are disjoint.
		hasParticipantInBetween := slices.ContainsFunc(record.Participants, func(id uint64) bool {
			start := p.survey.Partitions[id].GetStart()
			return bytes.Compare(partition.Start, start) < 0 && bytes.Compare(start, descendant.Start) <= 0
		})
		return !followsSplit && !hasParticipantInBetween
	})
}
