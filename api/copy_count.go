package api

// Absent voters are demoted, so a quorum can be two of five replicas. A leader therefore counts
// the copies of its applied entries before it responds. See model/copies.pml.

// GetMinCopyCount returns how many replicas, learners included, must have an entry before its
// acknowledgement. A partition with four replicas is between the two policies, and follows the lower one.
// The learners of a Resize do not count.
func (d *Descriptor) GetMinCopyCount() int {
	replicaCount := len(d.GetVoters()) + len(d.GetLearners())
	if d.GetLeaving() != 0 {
		replicaCount--
	} else if d.GetResize() != nil {
		replicaCount = len(d.Voters)
	}
	switch {
	case replicaCount >= MaxVoterCount:
		return MaxVoterCount/2 + 1
	case replicaCount >= ReplicaCount:
		return ReplicaCount/2 + 1
	}
	return 1
}

// IsRegainingVoters reports whether an unsafe recovery has left fewer than GetMinCopyCount voters. The
// other replicas may be on nodes that the operator has declared lost, so only the usable ones must have an entry.
func (d *Descriptor) IsRegainingVoters() bool {
	return d.GetUnsafeRecoveryCount() > 0 && len(d.Voters)+len(d.Demoted) < d.GetMinCopyCount()
}

// CountReplicas returns the number of voters and learners that satisfy isCounted.
func (d *Descriptor) CountReplicas(isCounted func(nodeID uint64) bool) (count int) {
	for _, nodeIDs := range [2][]uint64{d.GetVoters(), d.GetLearners()} {
		for _, id := range nodeIDs {
			if isCounted(id) {
				count++
			}
		}
	}
	return count
}

// CanAcknowledge reports whether the replicas that satisfy isCounted can commit an entry and acknowledge it.
func (d *Descriptor) CanAcknowledge(isCounted func(nodeID uint64) bool) bool {
	// More than half of the voters are enough copies, unless some are demoted.
	hasEnoughVoters := len(d.GetVoters())/2+1 >= d.GetMinCopyCount()
	return d.HasQuorum(isCounted) && (hasEnoughVoters || d.IsRegainingVoters() || d.CountReplicas(isCounted) >= d.GetMinCopyCount())
}
