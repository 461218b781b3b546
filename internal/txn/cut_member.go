package txn

import (
	"cmp"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// This file has a partition's side of a cut; see cut.go.

// maxSwitchDelay bounds how long a cut keeps a planned switch from starting its handoff.
const maxSwitchDelay = time.Second

// cutMember is a leader's membership in a cutGroup. A leader has at most one for each snapshot.
type cutMember struct {
	manager    *Manager
	group      *cutGroup
	snapshotID uint64
	// hold is that of the latest probe, or nil.
	barrier *commitBarrier
	// minTimestamp is the highest response to a pin of the snapshot.
	minTimestamp int64
	// firstStepTime and lastStepTime span the latest series of steps that no logged cut has followed.
	firstStepTime, lastStepTime time.Duration
	isAwaited                   bool
}

// newCutResponder answers call. A nil reply is for a copy of a step that another copy answers.
func newCutResponder(call Call) func(*api.CutReply) {
	return func(reply *api.CutReply) {
		if reply == nil {
			call.Respond(nil)
		} else {
			call.Respond(&api.Response{CutReply: reply})
		}
	}
}

func (m *Manager) handleCut(request *api.Cut, respond func(*api.CutReply)) {
	switch group := m.findCutGroup(request); {
	case group != nil:
		group.handleStep(request, respond)
	case request.Step == api.CutStep_CUT_STEP_SURVEY && !m.leader.IsFrozen():
		respond(m.answerSurvey(request))
	case request.Step == api.CutStep_CUT_STEP_READ_CLOCK && !m.leader.IsFrozen():
		m.answerClockRead(request, respond)
	case request.Step == api.CutStep_CUT_STEP_RELAY:
		m.handleRelayPoll(request, respond)
	default:
		respond(&api.CutReply{LostPartitionIds: request.PartitionIds})
	}
}

func (m *Manager) answerSurvey(survey *api.Cut) *api.CutReply {
	if survey.RangeGeneration != m.partition.State.Partition.RangeGeneration {
		return &api.CutReply{}
	}
	if m.partition.History.GetPin(survey.SnapshotId) == nil {
		return &api.CutReply{IsUnpinned: true}
	}
	isFirst := m.cutGroupsByCutID[survey.CutId] == nil
	m.joinCut(survey)
	reply := &api.CutReply{Accepted: true, GroupId: m.cutGroupsByCutID[survey.CutId].id}
	if !isFirst || !survey.IncludesLoop {
		return reply
	}
	for _, other := range m.startedManagersByID {
		if other != m && !other.leader.IsFrozen() && other.partition.History.GetPin(survey.SnapshotId) != nil {
			reply.IncludedPartitions = append(reply.IncludedPartitions, &api.CutPartition{Id: other.id, RangeGeneration: other.partition.State.Partition.RangeGeneration})
		}
	}
	slices.SortFunc(reply.IncludedPartitions, func(a, b *api.CutPartition) int { return cmp.Compare(a.Id, b.Id) })
	for _, partition := range reply.IncludedPartitions {
		m.startedManagersByID[partition.Id].joinCut(survey)
	}
	return reply
}

// joinCut replaces the membership in an earlier coordinator's cut.
func (m *Manager) joinCut(survey *api.Cut) {
	m.dropCutMembers(func(member *cutMember) bool {
		return member.snapshotID == survey.SnapshotId && member.group.cutID != survey.CutId
	})
	member := m.findCutMember(survey.SnapshotId)
	if member == nil {
		member = &cutMember{manager: m, group: m.getOrAddCutGroup(survey.CutId), snapshotID: survey.SnapshotId}
		member.group.membersByID[m.id], m.cutMembers = member, append(m.cutMembers, member)
	}
	member.recordStep()
}

func (m *Manager) findCutMember(snapshotID uint64) *cutMember {
	for _, member := range m.cutMembers {
		if member.snapshotID == snapshotID {
			return member
		}
	}
	return nil
}

func (m *Manager) dropCutMembers(isDropped func(*cutMember) bool) {
	m.cutMembers = slices.DeleteFunc(m.cutMembers, func(member *cutMember) bool {
		if !isDropped(member) {
			return false
		}
		member.group.removeMember(member)
		return true
	})
}

// isServing is false from the start of a handoff, which also precedes a split.
func (c *cutMember) isServing() bool { return c != nil && !c.manager.leader.IsFrozen() }

func (c *cutMember) recordStep() {
	now := c.manager.Loop.Now()
	if !c.isAwaited || now-c.lastStepTime >= maxSwitchDelay {
		c.firstStepTime = now
	}
	c.lastStepTime, c.isAwaited = now, true
}

// DelaysSwitch reports whether a switch that began at startTime should wait for an earlier
// cut. A new leader fails the attempt, so frequent switches would otherwise starve the snapshot.
// It also waits for the record of a released cut, however long ago the last step was.
func (m *Manager) DelaysSwitch(startTime time.Duration) (isDelayed bool) {
	now := m.Loop.Now()
	isDelayed = m.proposeReleasedCuts() && now-startTime < maxSwitchDelay
	isAwaited := func(firstTime, lastTime time.Duration) bool {
		return firstTime <= startTime+maxJoinDelay && now-min(lastTime, startTime) < maxSwitchDelay
	}
	for _, member := range m.cutMembers {
		isDelayed = isDelayed || member.isAwaited && isAwaited(member.firstStepTime, member.lastStepTime)
	}
	for _, k := range m.cutsBySnapshotID {
		isDelayed = isDelayed || k.call != nil && isAwaited(k.call.GetArrivalTime(), k.call.GetArrivalTime())
	}
	return isDelayed
}

// proposeReleasedCuts logs the records of released cuts ahead of the rest of their groups, since
// no successor of this Manager can.
func (m *Manager) proposeReleasedCuts() (hasUnloggedRecord bool) {
	for _, member := range m.cutMembers {
		if barrier := member.barrier; barrier != nil && barrier.attempt.phase == attemptReleased {
			if !barrier.isProposed {
				barrier.proposeRecord()
			}
			hasUnloggedRecord = hasUnloggedRecord || !barrier.isLogged
		}
	}
	return hasUnloggedRecord
}

func (m *Manager) answerClockRead(request *api.Cut, respond func(*api.CutReply)) {
	describe := func() { respond(m.describeWriters(request.TransactionIds)) }
	switch {
	case request.Timestamp <= m.partition.State.Clock:
		m.leader.ConfirmLeadership(describe)
	case request.Timestamp > m.leader.GetMaxTimestamp():
		respond(&api.CutReply{})
	default:
		m.leader.Propose(&logpb.Command{Body: &logpb.Command_AdvanceClock{AdvanceClock: request.Timestamp}}, func(storage.Effects) { describe() })
		m.leader.ExpediteProposals()
	}
}

// describeWriters omits the transactions that may yet prepare. The clock covers those that have committed.
func (m *Manager) describeWriters(ids [][]byte) *api.CutReply {
	reply := &api.CutReply{Accepted: true, Clock: m.partition.State.Clock}
	for _, id := range ids {
		if len(id) != api.TransactionIDBytes {
			return &api.CutReply{}
		}
		if prepared := m.partition.Prepared.Get(api.TransactionID(id)); prepared != nil {
			reply.Writers = append(reply.Writers, &api.CutWriter{TransactionId: id, Participants: prepared.Record.Participants, PartitionId: m.id})
		} else if m.getRecordedOutcome(api.TransactionID(id)) != nil {
			reply.Writers = append(reply.Writers, &api.CutWriter{TransactionId: id, PartitionId: m.id})
		}
	}
	return reply
}

// listCutWriters returns the prepared writers of bounds, and all transactions whose prepare record is proposed.
func (m *Manager) listCutWriters(bounds *api.RangeRead) (writers []*api.CutWriter) {
	transactions := m.listPreparedWriters(snapshotScope{timestamp: m.partition.State.Clock, bounds: bounds})
	for _, c := range m.transactions.Members() {
		if c.state == stateCommitting && len(c.participants) > 1 {
			transactions = append(transactions, c)
		}
	}
	for _, c := range transactions {
		writers = append(writers, &api.CutWriter{TransactionId: slices.Clone(c.ID[:]), Participants: c.participants, PartitionId: m.id})
	}
	return writers
}

// respondToPin reports a timestamp that no successful cut of the snapshot is below, because the
// client reads at the highest one that it receives.
func (m *Manager) respondToPin(call Call) {
	snapshotID := call.GetRequest().GetPin().SnapshotId
	timestamp := cmp.Or(m.partition.History.GetPin(snapshotID).GetCutTimestamp(), m.partition.State.Clock)
	if member := m.findCutMember(snapshotID); member != nil {
		if member.barrier != nil && member.barrier.attempt.timestamp != 0 {
			timestamp = min(timestamp, member.barrier.attempt.timestamp)
		}
		member.minTimestamp = max(member.minTimestamp, timestamp)
	}
	call.Respond(&api.Response{Timestamp: timestamp})
}
