package api

// QuorumPolicy is what the recovery of a replica may assume of its partition's quorums.
type QuorumPolicy struct {
	// MinCopyCount is the number of possible voters that have acknowledged each committed entry, at least.
	MinCopyCount int
}

// DeriveQuorumPolicy returns the policy that holds in all of ListConfigurations.
//
// Four voters guarantee only two copies: an entry that follows the change to four can still commit
// on two of the former three, or on three of the former five. See model/quorum_changes.pml.
func DeriveQuorumPolicy(newest *Descriptor, logs map[uint64]*RecoveryReply) QuorumPolicy {
	for _, configuration := range ListConfigurations(newest, logs) {
		if len(configuration.Voters) < MaxVoterCount {
			return QuorumPolicy{MinCopyCount: ReplicaCount/2 + 1}
		}
	}
	return QuorumPolicy{MinCopyCount: MaxVoterCount/2 + 1}
}

// GetMaxLostCount returns how many voters may be absent or have lost data without hiding a commit.
func (p QuorumPolicy) GetMaxLostCount() int { return p.MinCopyCount - 1 }

// CanOmitVoter reports whether a recovery may end without the reply of one voter, although any
// other voter's disk may be old.
func (p QuorumPolicy) CanOmitVoter() bool { return p.GetMaxLostCount() > 1 }

// NeedsRecoveryCounts reports whether a leader or candidate that has applied d can miss the
// recovery of a voter. Learners count, since the promotion of one may already be committed.
func (d *Descriptor) NeedsRecoveryCounts() bool {
	return len(d.GetVoters())+len(d.GetLearners()) >= MaxVoterCount
}
