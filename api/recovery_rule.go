package api

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
)

// GenerationsPerUnsafeRecovery exceeds the descriptors, and the terms, between two unsafe recoveries
// of a partition by an operator.
const GenerationsPerUnsafeRecovery = 1 << 32

// GetUnsafeRecoveryCount returns how often an operator has resumed the partition, or one that
// it was later split from.
func (d *Descriptor) GetUnsafeRecoveryCount() uint64 {
	return d.GetGeneration() / GenerationsPerUnsafeRecovery
}

// IsOlderThan reports whether a log that ends at p loses an election against one that
// ends at other. A nil position is an empty log.
func (p *LogPosition) IsOlderThan(other *LogPosition) bool {
	return p.GetTerm() < other.GetTerm() || p.GetTerm() == other.GetTerm() && p.GetIndex() < other.GetIndex()
}

// ListConfigurations returns newest, which is committed, and the later descriptors in
// logs, which may be committed too.
func ListConfigurations(newest *Descriptor, logs map[uint64]*RecoveryReply) []*Descriptor {
	configurations := []*Descriptor{newest}
	for _, log := range logs {
		for _, pending := range log.Pending {
			if pending.Generation > newest.Generation {
				configurations = append(configurations, pending)
			}
		}
	}
	return configurations
}

// ListPossibleVoters returns the voters of all of ListConfigurations, in ID order.
func ListPossibleVoters(newest *Descriptor, logs map[uint64]*RecoveryReply) (voterIDs []uint64) {
	for _, configuration := range ListConfigurations(newest, logs) {
		voterIDs = append(voterIDs, configuration.Voters...)
	}
	slices.Sort(voterIDs)
	return slices.Compact(voterIDs)
}

// FindLostVoters returns the voters that are marked or absent from logs, if a committed
// entry may have been on those only. Otherwise it returns nil.
//
// Two of them are tolerated, but only one of ListRequiredVoters.
// The entries of a sole voter are on its successor once that knows of its own promotion.
//
// A voter that has dropped the last write of its log is lost too, beside a lost one that
// has not recovered: an entry may have been in such writes and on lost voters only. Dropped writes
// alone are no loss, since a power loss may tear them on all voters. A recovery ends with a later
// write on each voter that it has not omitted, so with five voters any lost one counts. See model/five_voters.pml.
func FindLostVoters(newest *Descriptor, logs map[uint64]*RecoveryReply) []uint64 {
	isIntact := func(id uint64) bool { return logs[id] != nil && !logs[id].GetMarked() }
	lostIDs := slices.DeleteFunc(ListPossibleVoters(newest, logs), isIntact)
	requiredIDs, hasFiveVoters := ListRequiredVoters(newest, logs), MayHaveFiveVoters(newest, logs)
	if slices.ContainsFunc(lostIDs, func(id uint64) bool { return logs[id] == nil || logs[id].IsRecovering || hasFiveVoters }) {
		lostIDs = slices.DeleteFunc(ListPossibleVoters(newest, logs), func(id uint64) bool { return isIntact(id) && !logs[id].HasDroppedTail })
	}
	hasCandidate := slices.ContainsFunc(newest.Voters, func(id uint64) bool { return isIntact(id) && logs[id].IsVoter })
	lostRequiredIDs := slices.DeleteFunc(slices.Clone(lostIDs), func(id uint64) bool { return !slices.Contains(requiredIDs, id) })
	if len(lostIDs) == 0 || len(lostIDs) <= MaxVoterCount/2 && len(lostRequiredIDs) <= ReplicaCount/2 && hasCandidate {
		return nil
	}
	return lostIDs
}

// LacksCommittedDescriptor reports whether no log has applied or appended committed, which proves
// that their disks are old. Each log's Partition must be its applied descriptor.
func LacksCommittedDescriptor(committed *Descriptor, logs map[uint64]*RecoveryReply) bool {
	isCurrent := func(partition *Descriptor) bool { return partition.GetGeneration() >= committed.Generation }
	for _, log := range logs {
		if isCurrent(log.Partition) || slices.ContainsFunc(log.Pending, isCurrent) {
			return false
		}
	}
	return true
}

// HasLostMajority reports whether one of ListConfigurations can acknowledge no commit without lostIDs.
func HasLostMajority(newest *Descriptor, logs map[uint64]*RecoveryReply, lostIDs []uint64) bool {
	return slices.ContainsFunc(ListConfigurations(newest, logs), func(configuration *Descriptor) bool {
		return !configuration.CanAcknowledge(func(id uint64) bool { return !slices.Contains(lostIDs, id) })
	})
}

// HasBlockedCandidate reports whether the newest log, which alone can win an election, has
// applied a descriptor that needs lostIDs, or a replica that committed has removed, for a majority.
// It may never learn of the commit of a change that a build of format version 2 has proposed.
func HasBlockedCandidate(committed *Descriptor, logs map[uint64]*RecoveryReply, lostIDs []uint64) bool {
	var newest *RecoveryReply
	for _, nodeID := range slices.Sorted(maps.Keys(logs)) {
		if newest == nil || newest.Last.IsOlderThan(logs[nodeID].Last) {
			newest = logs[nodeID]
		}
	}
	return newest.GetIsVoter() && !newest.Partition.HasQuorum(func(id uint64) bool { return committed.HasReplica(id) && !slices.Contains(lostIDs, id) })
}

// Replaces reports whether an unsafe recovery has created d in place of other.
func (d *Descriptor) Replaces(other *Descriptor) bool {
	return slices.Contains(d.GetReplacedIds(), other.GetId()) && bytes.Equal(d.Start, other.Start)
}

// HasRowsOf reports whether a state with the descriptor d holds an earlier version of the rows of
// descendant. After an unsafe recovery, that state may have commits whose loss was accepted.
func (d *Descriptor) HasRowsOf(descendant *Descriptor) bool {
	return descendant.Id != MetadataPartitionID && bytes.Compare(d.Start, descendant.Start) < 0 && d.ContainsRange(descendant) &&
		d.GetUnsafeRecoveryCount() >= descendant.GetUnsafeRecoveryCount()
}

// HasAncestorSource reports whether the source is an old replica of a partition that continues elsewhere.
func (r *ResumePartition) HasAncestorSource() bool {
	return r.GetSourceID() != r.GetPartition().GetId() && !slices.Contains(r.GetPartition().GetReplacedIds(), r.GetSourceID())
}

// GetSourceID returns the partition ID of the replica whose rows are resumed.
func (r *ResumePartition) GetSourceID() uint64 {
	return cmp.Or(r.GetSourcePartitionId(), r.GetPartition().GetId())
}

// ListDescriptors returns the partition and its children.
func (r *ResumePartition) ListDescriptors() []*Descriptor {
	return append([]*Descriptor{r.Partition}, r.Children...)
}
