package unsaferecovery

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// After splits of diverged logs, the range that a participant had at a commit may resume from
// several logs. Records list no keys, so the state is definite only if all or none of them have the commit.

// recordHolder is a replica whose records the loss report has read.
type recordHolder struct {
	nodeID    uint64
	partition *api.Descriptor
	// keptRanges are the ranges in which the replica's rows survive, in key order. It is nil
	// for a discarded replica, and for one that is read after its unsafe recovery.
	keptRanges []*api.Descriptor
	// inheritedFrom is the replica's logpb.PartitionState.InheritedFrom.
	inheritedFrom int64
	// clock is the replica's clock at the last read.
	clock int64
	// lostDescendants is the result of listLostDescendants.
	lostDescendants []*api.Descriptor
}

// hasDivergedSource relies on a diverged replica reporting no clock.
func (p *PartitionRecovery) hasDivergedSource() bool {
	return p.mayLoseRows() && !p.IsEmpty && p.source.GetClock() == 0
}

// newRecordHolder describes the replica of partitionID on nodeID at the time of the survey.
func (p *Plan) newRecordHolder(partitionID, nodeID uint64) *recordHolder {
	holder := &recordHolder{nodeID: nodeID, partition: p.survey.Partitions[partitionID]}
	recovery, replica := p.findRecoveryOfReplica(partitionID, nodeID), p.survey.Replicas[partitionID][nodeID]
	switch {
	case p.discardsCommitsOf(partitionID, nodeID):
		holder.partition = cmp.Or(replica.GetLog().GetPartition(), replica.Route.Partition)
	case recovery != nil && recovery.hasDivergedSource():
		holder.partition, holder.keptRanges = recovery.source.Log.Partition, recovery.listDescriptors()
	default:
		holder.keptRanges = []*api.Descriptor{holder.partition}
	}
	return holder
}

// mayOmitCommit reports whether a split may have given the replica rows of id without its record.
func (h *recordHolder) mayOmitCommit(id api.TransactionID) bool {
	return h.inheritedFrom == 0 || id.StartTime() < h.inheritedFrom
}

// indexPartialDescendants returns, by ID of each diverged partition, the surviving replicas
// that may have been split off from it without all of its records.
func (p *Plan) indexPartialDescendants() map[uint64][]*recordHolder {
	descendants, partitions := map[uint64][]*recordHolder{}, p.survey.ListPartitions()
	for _, recovery := range p.Partitions {
		if recovery.hasDivergedSource() && !recovery.isChild {
			descendants[recovery.source.Log.Partition.Id] = nil
		}
		for _, id := range recovery.Partition.ReplacedIds {
			descendants[id] = nil
		}
	}
	for _, holder := range p.survivingHolders {
		if len(descendants) == 0 || holder.partition.RangeGeneration == 1 || holder.inheritedFrom == storage.CompleteInheritance {
			continue
		}
		for _, id := range listAncestors(partitions, holder.partition) {
			if holders, found := descendants[id]; found {
				descendants[id] = append(holders, holder)
			}
		}
	}
	return descendants
}

// resolveStates returns the States of transaction, with unknownState for each partition whose
// part may survive only in some of its keys. descendants is the result of indexPartialDescendants.
func (p *Plan) resolveStates(transaction *IncompleteTransaction, descendants map[uint64][]*recordHolder) map[uint64]string {
	states := maps.Clone(transaction.States)
	for id, state := range states {
		if _, hasDiverged := descendants[id]; !hasDiverged || state != api.CommittedState && state != api.DiscardedState {
			continue
		}
		// The part lies within ranges, and the commit survives in keptRanges.
		var ranges, keptRanges []*api.Descriptor
		for _, holder := range transaction.holders {
			if holder.partition.Id == id || p.findInheritedParticipant(transaction, holder.partition) == id {
				ranges = append(ranges, holder.partition)
			}
			if transaction.States[holder.partition.Id] == api.CommittedState {
				keptRanges = append(keptRanges, holder.keptRanges...)
			}
		}
		for _, descendant := range descendants[id] {
			if !descendant.mayOmitCommit(transaction.ID) {
				continue
			}
			// The replicas of one node belong to one log, so the ancestor's record stands in for the omitted one.
			ranges = append(ranges, descendant.keptRanges...)
			if slices.ContainsFunc(transaction.holders, func(h *recordHolder) bool { return h.partition.Id == id && h.nodeID == descendant.nodeID }) {
				keptRanges = append(keptRanges, descendant.keptRanges...)
			} else if p.survey.Replicas[id][descendant.nodeID] == nil {
				states[id] = unknownState
			}
		}
		for _, keyRange := range ranges {
			if state == api.CommittedState && !keyRange.IsCoveredBy(keptRanges) || state == api.DiscardedState && overlapsAnyRange(keyRange, keptRanges) {
				states[id] = unknownState
			}
		}
	}
	return states
}

// findInheritedParticipant returns the participant from which partition has inherited the
// record of transaction, or 0 if it is a participant itself.
func (p *Plan) findInheritedParticipant(transaction *IncompleteTransaction, partition *api.Descriptor) uint64 {
	if slices.Contains(transaction.Participants, partition.Id) {
		return 0
	}
	var nearest *api.Descriptor
	for _, id := range transaction.Participants {
		participant := p.survey.Partitions[id]
		// Diverged logs may have given id two starts.
		if index := slices.IndexFunc(transaction.holders, func(h *recordHolder) bool { return h.partition.Id == id }); index >= 0 {
			participant = transaction.holders[index].partition
		}
		if participant != nil && bytes.Compare(participant.Start, partition.Start) < 0 && bytes.Compare(participant.Start, nearest.GetStart()) >= 0 {
			nearest = participant
		}
	}
	return nearest.GetId()
}

func overlapsAnyRange(keyRange *api.Descriptor, ranges []*api.Descriptor) bool {
	return slices.ContainsFunc(ranges, func(other *api.Descriptor) bool {
		return other.ContainsKey(keyRange.Start) || keyRange.ContainsKey(other.Start)
	})
}
