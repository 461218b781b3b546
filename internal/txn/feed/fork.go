package feed

import (
	"cmp"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

const (
	// checkpointInterval is below the poll interval of an archive, whose history check reads the changes since a checkpoint.
	checkpointInterval = 500 * time.Millisecond
	// quorumTimeout is how long pages wait for the proof that a restart has lost no commit.
	quorumTimeout = 1500 * time.Millisecond
	// formatVersionTimeout is how long pages wait for an activation of forks that the node's disk may have lost.
	// It starts at the first read of an archive, which shows that the rest of the cluster is reachable,
	// and ends before the archive takes the reading task for stalled.
	formatVersionTimeout = 1500 * time.Millisecond
)

// forkState is a leader's view of the restarts. A rollback restarts a majority. A leader that was cut off or paused
// keeps its term if the others lose all that they have done meanwhile.
//
// Invariant: no page of an archive, and no checkpoint, passes a restart until the leader has proposed a fork,
// or a quorum is known to have kept running, or formatVersionTimeout has ended without the activation of forks.
type forkState struct {
	// settledCounts are the recovery counts for which one of those holds.
	settledCounts []*api.ReplicaProgress
	// isUnsettled is set while a count is higher. heldTimestamp was resolved before that, and deadline is 0 until the first page.
	isUnsettled   bool
	heldTimestamp int64
	deadline      time.Duration
	// isWaitingForFormatVersion is set if the leadership has started unsettled, without the activation of forks.
	isWaitingForFormatVersion bool
	// proposedID is that of the latest fork until it is applied.
	proposedID         uint64
	nextCheckpointTime time.Duration
}

// RecordForkAtStart must precede all other proposals of the leadership.
func (s *Service) RecordForkAtStart() {
	s.forks.settledCounts = s.leader.Partition.State.ChangeLog.GetRecoveryCounts()
	hasRestart := s.mayHaveArchiveFeed() && len(s.listRestartedNodes()) > 0
	if isActive := s.Cluster.IsActive(format.Forks); hasRestart && !isActive && !s.hasFormatVersionTimedOut() {
		s.holdPages()
		s.forks.isWaitingForFormatVersion = true
	} else {
		s.settleRestarts(hasRestart && isActive)
	}
}

// HandlePeerRecovery follows an increase of another replica's recovery count.
func (s *Service) HandlePeerRecovery() {
	switch {
	case !s.mayHaveArchiveFeed(), !s.forks.isUnsettled && !s.Cluster.IsActive(format.Forks):
		s.settleRestarts(false)
	case !s.forks.isUnsettled:
		s.holdPages()
	}
}

func (s *Service) holdPages() {
	s.forks.isUnsettled, s.forks.heldTimestamp, s.forks.deadline = true, s.leader.Partition.GetCommittedTimestamp(), 0
}

func (s *Service) mayHaveArchiveFeed() bool {
	return s.leader.Partition.Changes.HasArchiveFeed() || s.pendingSyncCount > 0
}

func (s *Service) hasFormatVersionTimedOut() bool {
	deadline := s.Registry.formatVersionDeadline
	return deadline != 0 && s.leader.Loop.Now() >= deadline
}

func (s *Service) listRestartedNodes() (nodeIDs []uint64) {
	for _, current := range s.Restarts.ListRecoveryCounts() {
		if !slices.ContainsFunc(s.forks.settledCounts, func(settled *api.ReplicaProgress) bool {
			return settled.NodeId == current.NodeId && settled.RecoveryCount >= current.RecoveryCount
		}) {
			nodeIDs = append(nodeIDs, current.NodeId)
		}
	}
	return nodeIDs
}

// settleRestartsIfPossible proposes a fork once no quorum can have kept running. Without mayWait, it always settles.
func (s *Service) settleRestartsIfPossible(mayWait bool) {
	if !s.forks.isUnsettled || s.leader.IsFrozen() {
		return
	}
	if s.forks.isWaitingForFormatVersion {
		s.Registry.formatVersionDeadline = cmp.Or(s.Registry.formatVersionDeadline, s.leader.Loop.Now()+formatVersionTimeout)
		if isActive := s.Cluster.IsActive(format.Forks); isActive || s.hasFormatVersionTimedOut() {
			s.settleRestarts(isActive)
		}
		return
	}
	restartedIDs, now := s.listRestartedNodes(), s.leader.Loop.Now()
	if s.forks.deadline == 0 {
		s.forks.deadline = now + quorumTimeout
	}
	mayHaveQuorum := s.leader.Partition.State.Partition.HasQuorum(func(voterID uint64) bool { return !slices.Contains(restartedIDs, voterID) })
	if hasQuorum := s.Restarts.HasQuorumKeptRunning(restartedIDs); hasQuorum || !mayHaveQuorum || !mayWait || now >= s.forks.deadline {
		s.settleRestarts(!hasQuorum)
	}
}

func (s *Service) settleRestarts(needsFork bool) {
	if needsFork && s.forks.isUnsettled {
		s.proposeFirstCheckpoints()
	}
	s.forks.settledCounts, s.forks.isUnsettled, s.forks.isWaitingForFormatVersion = s.Restarts.ListRecoveryCounts(), false, false
	if !needsFork {
		return
	}
	checkpoint := &logpb.FeedCheckpoint{RecoveryCounts: s.forks.settledCounts, ForkId: max(s.leader.Runtime.GetRandom(), 1)}
	s.forks.proposedID = checkpoint.ForkId
	s.leader.Propose(&logpb.Command{Body: &logpb.Command_FeedCheckpoint{FeedCheckpoint: checkpoint}}, func(storage.Effects) {
		if s.forks.proposedID == checkpoint.ForkId {
			s.forks.proposedID = 0
		}
	})
}

// proposeFirstCheckpoints makes the next fork start at heldTimestamp in the feeds that have no checkpoint.
// It would otherwise start at the clock, which may have passed the lost commits. A later feed has none of those.
func (s *Service) proposeFirstCheckpoints() {
	for _, registration := range s.leader.Partition.State.ChangeLog.GetFeeds() {
		if registration.Feed.IsOfArchive() && registration.CheckpointTimestamp == 0 && registration.StartTimestamp <= s.forks.heldTimestamp {
			s.leader.Propose(s.newCheckpoint(registration.Feed.Id, s.forks.heldTimestamp, 0), func(storage.Effects) {})
		}
	}
}

// limitToSettled returns how much of timestamp precedes all unsettled restarts.
func (s *Service) limitToSettled(timestamp int64) int64 {
	if s.settleRestartsIfPossible(true); s.forks.isUnsettled {
		return min(timestamp, s.forks.heldTimestamp)
	}
	return timestamp
}

// planCheckpoint returns the entry that a read of feedID must propose now, or nil.
func (s *Service) planCheckpoint(feedID uint64, minClock int64) *logpb.Command {
	now := s.leader.Loop.Now()
	if s.isLoggingCheckpoint || now < s.forks.nextCheckpointTime || !s.leader.Partition.Changes.IsArchiveFeed(feedID) || !s.Cluster.IsActive(format.Forks) {
		return nil
	}
	s.forks.nextCheckpointTime = now + checkpointInterval
	return s.newCheckpoint(feedID, s.limitToSettled(s.leader.Partition.GetCommittedTimestamp()), minClock)
}

func (s *Service) newCheckpoint(feedID uint64, timestamp, minClock int64) *logpb.Command {
	return &logpb.Command{Body: &logpb.Command_FeedCheckpoint{FeedCheckpoint: &logpb.FeedCheckpoint{
		MinClock: minClock, RecoveryCounts: s.forks.settledCounts, FeedId: feedID, Timestamp: timestamp,
	}}}
}

// describePage returns the fork of a page of feedID, and how much of resolvedTimestamp the page may cover.
// It includes a proposed fork, since an earlier entry may already have advanced the clock past lost commits.
func (s *Service) describePage(feedID uint64, resolvedTimestamp int64) (*api.Fork, int64) {
	log := &s.leader.Partition.Changes
	if !log.IsArchiveFeed(feedID) {
		return nil, resolvedTimestamp
	}
	if resolvedTimestamp = s.limitToSettled(resolvedTimestamp); s.forks.proposedID != 0 {
		return log.PlanFork(feedID, s.forks.proposedID), resolvedTimestamp
	}
	return log.GetFork(feedID), resolvedTimestamp
}

// handleCheckForks answers through the log, so the fork covers each restart that has preceded the request.
func (s *Service) handleCheckForks(call service.Call, check *api.CheckForks) {
	if s.leader.RejectIfInactive(call, s.Cluster, format.Forks, "forks") || s.leader.RejectIfSplit(call) || s.shedIfCatalogsPending(call) {
		return
	}
	s.pendingUpdateCount++
	s.leader.Propose(&logpb.Command{Body: &logpb.Command_CheckForks{CheckForks: check}}, func(storage.Effects) {
		s.pendingUpdateCount--
		s.settleRestartsIfPossible(false)
		if s.forks.isUnsettled || s.forks.proposedID != 0 {
			s.leader.ShedCall(call, "the partition is recording the restart of a replica")
			return
		}
		call.Respond(&api.Response{Fork: s.leader.Partition.Changes.GetFork(check.FeedId), Timestamp: s.leader.Partition.State.Clock})
	})
}
