package membership

import "github.com/handoffdb/handoffdb/api"

// planPromotion promotes the first of learnerIDs that adds to the partition's availability. A
// voter that has lost data would use up the partition's tolerance for the loss of one disk.
func (p *planner) planPromotion(learnerIDs ...uint64) (plan Plan) {
	for _, id := range learnerIDs {
		switch learner := p.getFollower(id); {
		case !learner.HasCaughtUp && !p.canPromoteEarly(learner) || learner.HasLostData || !p.isPromotable(id):
		case learner.AppliedIndex < p.progress.AdditionIndex && !p.partition.HasDemoted(id):
			// Only a former voter is known to have applied the entry that added it.
			plan.UnconfirmedIDs = append(plan.UnconfirmedIDs, id)
		default:
			plan.Change, plan.IsEarlyPromotion = Change{Kind: PromoteLearner, NodeID: id, LeavingID: p.partition.Leaving}, !learner.HasCaughtUp
			if p.needsJointQuorum(id) {
				plan.Change.Kind = EnterJointQuorum
			}
			return plan
		}
	}
	return plan
}

// isPromotable accepts the demoted source of a move only as the third voter, without which the
// partition would tolerate no failure.
func (p *planner) isPromotable(learnerID uint64) bool {
	partition, peer := p.partition, p.view[learnerID]
	isNeeded := learnerID != partition.Leaving || len(partition.Voters) == minVoterCount && partition.HasDemoted(learnerID)
	canStoreEntries := !peer.IsDiskExhausted() || p.needsCopyOn(learnerID) && !p.getFollower(learnerID).IsFarBehind
	return isNeeded && peer.IsHealthy() && canStoreEntries && !p.isDemotedAtStop(learnerID)
}

// needsCopyOn reports whether the voters can commit, but nothing is acknowledged without the exhausted
// replica on nodeID. As a learner it would drop the entries, and so block the deletes that free its disk.
func (p *planner) needsCopyOn(nodeID uint64) bool {
	partition, isHealthy := p.partition, func(id uint64) bool { return p.view[id].IsHealthy() }
	copyCount := partition.CountReplicas(func(id uint64) bool {
		return id != nodeID && isHealthy(id) && (partition.HasVoter(id) || !p.view[id].IsDiskExhausted())
	})
	return copyCount < partition.GetMinCopyCount() && partition.HasQuorum(isHealthy) && !partition.IsRegainingVoters()
}

// canPromoteEarly reports whether learner may vote before it has caught up. The quorum must
// then be no larger than the number of copies that an acknowledgement needs anyway.
func (p *planner) canPromoteEarly(learner FollowerProgress) bool {
	voterCount := len(p.partition.Voters)
	keepsQuorum := voterCount >= minVoterCount && (voterCount+1)/2+1 <= p.partition.GetMinCopyCount()
	return keepsQuorum && learner.HasResponded && (learner.AppliedIndex > 0 || p.partition.HasDemoted(learner.NodeID))
}

// needsJointQuorum reports whether learnerID would exceed the voter count, in the region of the leaving voter.
func (p *planner) needsJointQuorum(learnerID uint64) bool {
	partition, region := p.partition, api.GetRegion(p.policy.Nodes.GetNode(learnerID).GetZone())
	return len(partition.Voters) == len(listStayingReplicas(partition)) && partition.HasVoter(partition.Leaving) &&
		region != "" && region == api.GetRegion(p.policy.Nodes.GetNode(partition.Leaving).GetZone())
}
