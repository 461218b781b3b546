package cut

import (
	"cmp"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// maxSwitchDelay bounds how long a cut keeps a planned switch from starting its handoff.
const maxSwitchDelay = time.Second

// cutMember is a leader's membership in a cutGroup. A leader has at most one for each snapshot.
type cutMember struct {
	service    *Service
	group      *cutGroup
	snapshotID uint64
	// barrier is that of the latest probe, or nil.
	barrier *commitBarrier
	// minTimestamp is the highest response to a pin of the snapshot.
	minTimestamp int64
	// firstStepTime and lastStepTime span the latest series of steps that no logged cut has followed.
	firstStepTime, lastStepTime time.Duration
	isAwaited                   bool
}

func (s *Service) handleCut(request *api.Cut, respond func(*api.CutReply)) {
	switch group := s.groups.findCutGroup(request); {
	case group != nil:
		group.handleStep(request, respond)
	case request.Step == api.CutStep_CUT_STEP_SURVEY && !s.leader.IsFrozen():
		respond(s.answerSurvey(request))
	case request.Step == api.CutStep_CUT_STEP_READ_CLOCK && !s.leader.IsFrozen():
		s.answerClockRead(request, respond)
	case request.Step == api.CutStep_CUT_STEP_RELAY:
		s.handleRelayPoll(request, respond)
	default:
		respond(&api.CutReply{LostPartitionIds: request.PartitionIds})
	}
}

func (s *Service) answerSurvey(survey *api.Cut) *api.CutReply {
	if survey.RangeGeneration != s.leader.Partition.State.Partition.RangeGeneration {
		return &api.CutReply{}
	}
	if s.leader.Partition.History.GetPin(survey.SnapshotId) == nil {
		return &api.CutReply{IsUnpinned: true}
	}
	isFirst := s.groups.groupsByCutID[survey.CutId] == nil
	s.joinCut(survey)
	reply := &api.CutReply{Accepted: true, GroupId: s.groups.groupsByCutID[survey.CutId].id}
	if !isFirst || !survey.IncludesLoop {
		return reply
	}
	for _, other := range s.groups.servicesByPartitionID {
		if other != s && !other.leader.IsFrozen() && other.leader.Partition.History.GetPin(survey.SnapshotId) != nil {
			reply.IncludedPartitions = append(reply.IncludedPartitions, &api.CutPartition{Id: other.leader.PartitionID, RangeGeneration: other.leader.Partition.State.Partition.RangeGeneration})
		}
	}
	slices.SortFunc(reply.IncludedPartitions, func(a, b *api.CutPartition) int { return cmp.Compare(a.Id, b.Id) })
	for _, partition := range reply.IncludedPartitions {
		s.groups.servicesByPartitionID[partition.Id].joinCut(survey)
	}
	return reply
}

// joinCut replaces the membership in an earlier coordinator's cut.
func (s *Service) joinCut(survey *api.Cut) {
	s.dropCutMembers(func(member *cutMember) bool {
		return member.snapshotID == survey.SnapshotId && member.group.cutID != survey.CutId
	})
	member := s.findCutMember(survey.SnapshotId)
	if member == nil {
		member = &cutMember{service: s, group: s.groups.getOrAddCutGroup(s.leader.Environment, survey.CutId), snapshotID: survey.SnapshotId}
		member.group.membersByID[s.leader.PartitionID], s.members = member, append(s.members, member)
		member.group.leader = s.leader
	}
	member.recordStep()
}

func (s *Service) findCutMember(snapshotID uint64) *cutMember {
	for _, member := range s.members {
		if member.snapshotID == snapshotID {
			return member
		}
	}
	return nil
}

func (s *Service) dropCutMembers(isDropped func(*cutMember) bool) {
	s.members = slices.DeleteFunc(s.members, func(member *cutMember) bool {
		if !isDropped(member) {
			return false
		}
		member.group.removeMember(member)
		return true
	})
}

// isServing is false from the start of a handoff, which also precedes a split.
func (c *cutMember) isServing() bool { return c != nil && !c.service.leader.IsFrozen() }

func (c *cutMember) recordStep() {
	now := c.service.leader.Loop.Now()
	if !c.isAwaited || now-c.lastStepTime >= maxSwitchDelay {
		c.firstStepTime = now
	}
	c.lastStepTime, c.isAwaited = now, true
}

// DelaysSwitch reports whether a switch that began at startTime should wait for an earlier
// cut. A new leader fails the attempt, so frequent switches would otherwise starve the snapshot.
// It also waits for the record of a released cut, however long ago the last step was.
func (s *Service) DelaysSwitch(startTime time.Duration) (isDelayed bool) {
	now := s.leader.Loop.Now()
	isDelayed = s.proposeReleasedCuts() && now-startTime < maxSwitchDelay
	isAwaited := func(firstTime, lastTime time.Duration) bool {
		return firstTime <= startTime+maxJoinDelay && now-min(lastTime, startTime) < maxSwitchDelay
	}
	for _, member := range s.members {
		isDelayed = isDelayed || member.isAwaited && isAwaited(member.firstStepTime, member.lastStepTime)
	}
	for _, k := range s.coordinatorsBySnapshotID {
		isDelayed = isDelayed || k.call != nil && isAwaited(k.call.GetArrivalTime(), k.call.GetArrivalTime())
	}
	return isDelayed
}

// proposeReleasedCuts logs the records of released cuts ahead of the rest of their groups, since
// no successor of this leader can.
func (s *Service) proposeReleasedCuts() (hasUnloggedRecord bool) {
	for _, member := range s.members {
		if barrier := member.barrier; barrier != nil && barrier.attempt.phase == attemptReleased {
			if !barrier.isProposed {
				barrier.proposeRecord()
			}
			hasUnloggedRecord = hasUnloggedRecord || !barrier.isLogged
		}
	}
	return hasUnloggedRecord
}

func (s *Service) answerClockRead(request *api.Cut, respond func(*api.CutReply)) {
	describe := func() { respond(s.describeWriters(request.TransactionIds)) }
	switch {
	case request.Timestamp <= s.leader.Partition.State.Clock:
		s.leader.ConfirmLeadership(describe)
	case request.Timestamp > s.leader.GetMaxTimestamp():
		respond(&api.CutReply{})
	default:
		s.leader.Propose(&logpb.Command{Body: &logpb.Command_AdvanceClock{AdvanceClock: request.Timestamp}}, func(storage.Effects) { describe() })
		s.leader.ExpediteProposals()
	}
}

// describeWriters omits the transactions that may yet prepare. The clock covers those that have committed.
func (s *Service) describeWriters(ids [][]byte) *api.CutReply {
	reply := &api.CutReply{Accepted: true, Clock: s.leader.Partition.State.Clock}
	for _, id := range ids {
		if len(id) != api.TransactionIDBytes {
			return &api.CutReply{}
		}
		if prepared := s.leader.Partition.Prepared.Get(api.TransactionID(id)); prepared != nil {
			reply.Writers = append(reply.Writers, &api.CutWriter{TransactionId: id, Participants: prepared.Record.Participants, PartitionId: s.leader.PartitionID})
		} else if s.records.HasOutcome(api.TransactionID(id)) {
			reply.Writers = append(reply.Writers, &api.CutWriter{TransactionId: id, PartitionId: s.leader.PartitionID})
		}
	}
	return reply
}

// listWriters returns the prepared writers of bounds, and all transactions whose prepare record is proposed.
func (s *Service) listWriters(bounds *api.RangeRead) (writers []*api.CutWriter) {
	applied := s.leader.Partition.ListPreparedWriters(storage.NewRangeScope(bounds, s.leader.Partition.State.Clock))
	for _, record := range append(applied, s.records.ListProposedPrepares()...) {
		writers = append(writers, &api.CutWriter{TransactionId: slices.Clone(record.Id), Participants: record.Participants, PartitionId: s.leader.PartitionID})
	}
	return writers
}

// ReportPinTimestamp returns a timestamp that no successful cut of the snapshot is below, because the
// client reads at the highest one that it receives.
func (s *Service) ReportPinTimestamp(snapshotID uint64) int64 {
	timestamp := cmp.Or(s.leader.Partition.History.GetPin(snapshotID).GetCutTimestamp(), s.leader.Partition.State.Clock)
	if member := s.findCutMember(snapshotID); member != nil {
		if member.barrier != nil && member.barrier.attempt.timestamp != 0 {
			timestamp = min(timestamp, member.barrier.attempt.timestamp)
		}
		member.minTimestamp = max(member.minTimestamp, timestamp)
	}
	return timestamp
}
