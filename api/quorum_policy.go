package api

import "slices"

// ListRequiredVoters returns the voters of those of ListConfigurations that have fewer than five, and the three
// of a joint Resize. A recovery must ask them all, and tolerates lost data on only one.
//
// Four voters guarantee only two copies: an entry that follows the change to four can still commit
// on two of the former three, or on three of the former five. They are exempt while newest has
// those five, which the recovery then asks. See model/quorum_changes.pml.
func ListRequiredVoters(newest *Descriptor, logs map[uint64]*RecoveryReply) (voterIDs []uint64) {
	minVoterCount := MaxVoterCount
	if len(newest.Voters) >= MaxVoterCount {
		minVoterCount--
	}
	for _, configuration := range ListConfigurations(newest, logs) {
		if len(configuration.Voters) < minVoterCount {
			voterIDs = append(voterIDs, configuration.Voters...)
		} else if configuration.HasJointResize() {
			voterIDs = append(voterIDs, configuration.ListUnresizedVoters()...)
		}
	}
	return voterIDs
}

// MayHaveFiveVoters reports whether one of ListConfigurations has five voters or more, so that
// a recovery may omit one.
func MayHaveFiveVoters(newest *Descriptor, logs map[uint64]*RecoveryReply) bool {
	return slices.ContainsFunc(ListConfigurations(newest, logs), func(d *Descriptor) bool { return len(d.Voters) >= MaxVoterCount })
}

// AllowsOmission is false for the metadata partition of a cluster with three replicas. A recovery that omits
// a voter exposes it to two old disks, and that cluster needs the omitted node for its other partitions anyway.
func (p *ClusterPolicy) AllowsOmission(partitionID uint64) bool {
	return partitionID != MetadataPartitionID || p.GetVoterCount() >= MaxVoterCount
}

// NeedsRecoveryCounts reports whether a leader or candidate that has applied d can miss the
// recovery of a voter. Learners count, since the promotion of one may already be committed.
func (d *Descriptor) NeedsRecoveryCounts() bool {
	return len(d.GetVoters())+len(d.GetLearners()) >= MaxVoterCount
}
