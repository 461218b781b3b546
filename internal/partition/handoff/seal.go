package handoff

import (
	"time"

	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

const (
	// takeOverBytesPerSecond extends the wait for the target's campaign by the log that it has yet to receive.
	takeOverBytesPerSecond = 20 << 20
	// maxSealedTickCount bounds the wait for the acknowledgements of a seal. It counts ticks, so that
	// a pause of this process does not end the wait.
	maxSealedTickCount = 15
)

// advanceSeal lets the target campaign. Without one, or if it fails to, the leader campaigns itself.
func (s *Switcher) advanceSeal() {
	attempt := s.attempt
	if s.IsTransferring() && !s.hasTargetFailed() {
		s.announceSeal()
		return
	}
	// The voters elect nobody while they follow this leader. Afterwards they might elect one without the seal.
	attempt.copy.isTargetOnly = false
	isHealthy := func(id uint64) bool { return s.scheduler.view[id].IsHealthy() }
	if s.hasQuorumWithoutSeal(isHealthy) && s.source.CanCommitInTerm() && attempt.sealedTickCount < maxSealedTickCount {
		return
	}
	if s.IsTransferring() {
		s.config.Metrics.Increment(metrics.SwitchesTimedOut)
	}
	s.source.CampaignFromTerm(max(attempt.term, s.replica.Log.Term+1))
}

func (s *Switcher) hasTargetFailed() bool {
	targetID := s.attempt.targetID
	unsentBytes := s.replica.Log.GetBytesAfter(s.getFollower(targetID).GetMatchIndex())
	timeout := s.getTimings().GetResponseTimeout(s.getDescriptor().Voters...) + time.Duration(unsentBytes)*time.Second/takeOverBytesPerSecond
	return s.config.Loop.Now()-s.attempt.phaseTime > timeout || !s.scheduler.view[targetID].IsHealthy()
}

// announceSeal sends TakeOver right behind the handoff's entries, so the target makes them and its own
// vote durable with one sync. The leader and the target are in every quorum of three or four voters. Among
// five, a third must have the seal first, since the target's campaign makes the others refuse it, unless this
// leader reaches no majority to send it to.
func (s *Switcher) announceSeal() {
	attempt := s.attempt
	if attempt.isAnnounced || s.hasQuorumWithoutSeal(func(id uint64) bool { return id != attempt.targetID }) && s.scheduler.view.CanReachMajority(s.getDescriptor()) {
		return
	}
	attempt.isAnnounced = true
	request := &peerpb.TakeOver{Term: s.replica.Log.Term, SealIndex: s.replica.Log.GetLastIndex(), FailoverAge: int64(s.source.GetLeaderStatus().FailoverAge)}
	s.config.Send(attempt.targetID, env.ClassData, &peerpb.PeerMessage{PartitionId: s.getDescriptor().Id, Body: &peerpb.PeerMessage_TakeOver{TakeOver: request}})
}

// hasQuorumWithoutSeal reports whether the followers for which isCounted holds could elect a leader that lacks the seal.
func (s *Switcher) hasQuorumWithoutSeal(isCounted func(nodeID uint64) bool) bool {
	return s.getDescriptor().HasQuorum(func(id uint64) bool {
		return id != s.config.NodeID && isCounted(id) && s.getFollower(id).GetMatchIndex() < s.replica.Log.GetLastIndex()
	})
}
