package cut

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// maxCutProposalCount bounds the unapplied records of one attempt on a loop, which commits queue behind.
const maxCutProposalCount = 32

// cutGroup holds the leaders of one loop that a cut has surveyed. It exists while it has members.
type cutGroup struct {
	*service.Environment
	// leader is that of the latest member, which may have left. Its clock only bounds the unsigned timestamps.
	leader    *service.Leadership
	registry  *Groups
	id, cutID uint64
	// membersByID is keyed by partition.
	membersByID map[uint64]*cutMember
	// attempt is the latest, or nil.
	attempt *cutAttempt
	// failedNodeIDs are the nodes for which InterruptCuts has ended an attempt.
	failedNodeIDs []uint64
}

type attemptPhase int

const (
	attemptProbed attemptPhase = iota
	// attemptQueued lasts until the barriers of all members have begun.
	attemptQueued
	// attemptBlocking outlasts the barriers' timeout, since the release succeeds if no commit has arrived.
	attemptBlocking
	attemptReleased
	attemptFailed
)

// cutAttempt is the part of a coordinator's attempt on one group.
type cutAttempt struct {
	*service.Environment
	number uint64
	bounds *api.RangeRead
	// barrierTime is that of api.Cut.
	barrierTime int64
	// joinDelay is the result of getJoinDelay.
	joinDelay time.Duration
	phase     attemptPhase
	barriers  []*commitBarrier
	// timestamp is that of the release, or 0.
	timestamp int64
	// These count the barriers that have begun, and those whose record is proposed and applied.
	begunCount, proposedCount, loggedCount int
	// unconfirmed holds those whose record a confirmation has yet to propose. It is nil before that step.
	unconfirmed []*commitBarrier
	// respond answers the waiting barrier step or confirmation, or is nil.
	respond func(*api.CutReply)
}

// HandleCall reports whether call is a step for a group of this loop, and executes it if so.
// The addressed partition need not have its leader here.
func (r *Groups) HandleCall(call service.Call) (isHandled bool) {
	group := r.findCutGroup(call.GetRequest().GetCut())
	if group != nil {
		executeCall(group.leader, call, group.handleStep)
	}
	return group != nil
}

func (r *Groups) findCutGroup(request *api.Cut) *cutGroup {
	if request.GetGroupId() == 0 {
		return nil
	}
	if group := r.groupsByCutID[request.CutId]; group != nil && group.id == request.GroupId {
		return group
	}
	return nil
}

func (r *Groups) getOrAddCutGroup(environment *service.Environment, cutID uint64) *cutGroup {
	if r.groupsByCutID == nil {
		r.groupsByCutID = make(map[uint64]*cutGroup)
	}
	if r.groupsByCutID[cutID] == nil {
		r.groupsByCutID[cutID] = &cutGroup{Environment: environment, registry: r, id: max(environment.Runtime.GetRandom(), 1), cutID: cutID, membersByID: make(map[uint64]*cutMember)}
	}
	return r.groupsByCutID[cutID]
}

func (g *cutGroup) removeMember(member *cutMember) {
	if member.barrier != nil && !member.barrier.isLogged {
		member.barrier.attempt.fail()
	}
	if g.membersByID[member.service.leader.PartitionID] != member {
		return
	}
	if delete(g.membersByID, member.service.leader.PartitionID); len(g.membersByID) == 0 {
		delete(g.registry.groupsByCutID, g.cutID)
	}
}

func (g *cutGroup) handleStep(request *api.Cut, respond func(*api.CutReply)) {
	switch attempt := g.attempt; {
	case request.Step == api.CutStep_CUT_STEP_PROBE:
		respond(g.probeMembers(request))
	case attempt == nil || attempt.number != request.AttemptNumber || attempt.phase == attemptFailed:
		respond(&api.CutReply{})
	case request.Step == api.CutStep_CUT_STEP_HOLD:
		attempt.requestBarriers(request, respond)
	case request.Step == api.CutStep_CUT_STEP_RELEASE:
		attempt.releaseBarriers(request.Timestamp)
		respond(&api.CutReply{Accepted: attempt.phase == attemptReleased})
	case request.Step == api.CutStep_CUT_STEP_CONFIRM && attempt.phase == attemptReleased:
		attempt.confirmRelease(respond)
	default:
		respond(&api.CutReply{})
	}
}

func (g *cutGroup) probeMembers(probe *api.Cut) *api.CutReply {
	partitionIDs := slices.Compact(slices.Sorted(slices.Values(probe.PartitionIds)))
	lostIDs := slices.DeleteFunc(slices.Clone(partitionIDs), func(partitionID uint64) bool { return g.membersByID[partitionID].isServing() })
	if len(lostIDs) > 0 {
		return &api.CutReply{LostPartitionIds: lostIDs}
	}
	if g.attempt != nil {
		if g.attempt.number >= probe.AttemptNumber {
			return g.attempt.describeMembers()
		}
		g.attempt.fail()
	}
	g.attempt = &cutAttempt{Environment: g.Environment, number: probe.AttemptNumber, bounds: &api.RangeRead{Start: probe.Start, End: probe.End}}
	for _, partitionID := range partitionIDs {
		member := g.membersByID[partitionID]
		member.recordStep()
		member.barrier = &commitBarrier{member: member, attempt: g.attempt}
		g.attempt.barriers = append(g.attempt.barriers, member.barrier)
	}
	return g.attempt.describeMembers()
}

// describeMembers includes the records that are only proposed, so a barrier waits for no replication.
func (a *cutAttempt) describeMembers() *api.CutReply {
	reply := &api.CutReply{Accepted: true}
	for _, barrier := range a.barriers {
		s := barrier.member.service
		reply.Clock = max(reply.Clock, s.leader.GetProposedClock())
		// No participant is outside a range of all keys.
		if len(a.bounds.Start)+len(a.bounds.End) > 0 {
			reply.Writers = append(reply.Writers, s.listWriters(a.bounds)...)
		}
	}
	return reply
}

func (a *cutAttempt) answerStep(reply *api.CutReply) {
	if a.respond != nil {
		a.respond(reply)
		a.respond = nil
	}
}

// fail resumes the commits in a later callback, since Service.Close calls it.
func (a *cutAttempt) fail() {
	if a.phase == attemptQueued || a.phase == attemptBlocking {
		a.Loop.Post(a.endBarriers)
	}
	a.phase = attemptFailed
	a.answerStep(&api.CutReply{})
}

func (a *cutAttempt) requestBarriers(request *api.Cut, respond func(*api.CutReply)) {
	if a.phase != attemptProbed {
		respond(nil)
		return
	}
	if a.respond = respond; slices.ContainsFunc(a.barriers, func(barrier *commitBarrier) bool { return !barrier.member.isServing() }) {
		a.fail()
		return
	}
	timeout := min(time.Duration(request.HoldTimeoutMs)*time.Millisecond, maxRoundTimeout)
	a.phase, a.barrierTime, a.joinDelay = attemptQueued, request.HoldTime, getJoinDelay(timeout)
	a.Loop.After(timeout, func() {
		if a.phase == attemptQueued {
			a.fail()
		}
		a.endBarriers()
	})
	for _, barrier := range a.barriers {
		barrier.beginOrQueue()
	}
}

func (a *cutAttempt) recordBegunBarrier() {
	if a.begunCount++; a.begunCount == len(a.barriers) && a.phase == attemptQueued {
		a.phase = attemptBlocking
		a.answerStep(a.describeMembers())
	}
}

func (a *cutAttempt) endBarriers() {
	for _, barrier := range a.barriers {
		barrier.end()
	}
}

// releaseBarriers fails the attempt unless timestamp is a valid cut of all members.
func (a *cutAttempt) releaseBarriers(timestamp int64) {
	if a.phase == attemptReleased && timestamp == a.timestamp {
		return
	}
	if a.phase != attemptBlocking || timestamp <= 0 || slices.ContainsFunc(a.barriers, func(barrier *commitBarrier) bool { return !barrier.acceptsTimestamp(timestamp) }) {
		a.fail()
		return
	}
	a.phase, a.timestamp = attemptReleased, timestamp
	for _, barrier := range a.barriers {
		state := &barrier.member.service.barriers
		state.minCommitTimestamp = max(state.minCommitTimestamp, timestamp+1)
	}
	a.endBarriers()
}

// confirmRelease responds within service.RetryInterval, so that a large group does not count as silent.
func (a *cutAttempt) confirmRelease(respond func(*api.CutReply)) {
	a.answerStep(&api.CutReply{Accepted: true, IsPending: true})
	if a.respond = respond; a.unconfirmed == nil {
		a.unconfirmed = a.barriers
	}
	a.Loop.After(service.RetryInterval, func() { a.answerStep(&api.CutReply{Accepted: true, IsPending: true}) })
	a.scheduleConfirmation()
}

// scheduleConfirmation gives the records the class of pins, so that they do not overtake new transactions.
func (a *cutAttempt) scheduleConfirmation() {
	if a.loggedCount == len(a.barriers) {
		a.answerStep(&api.CutReply{Accepted: true})
	} else {
		a.Loop.Schedule(eventloop.ClassNew, a.advanceConfirmation)
	}
}

func (a *cutAttempt) advanceConfirmation() {
	for ; a.phase == attemptReleased && len(a.unconfirmed) > 0 && a.proposedCount-a.loggedCount < maxCutProposalCount; a.unconfirmed = a.unconfirmed[1:] {
		if barrier := a.unconfirmed[0]; !barrier.isProposed {
			barrier.proposeRecord()
		}
	}
}

// proposeRecord logs the released timestamp. The applied entry proves that no other leader has
// admitted a commit during the barrier, and it binds the later ones.
func (h *commitBarrier) proposeRecord() {
	a, s := h.attempt, h.member.service
	if !h.member.isServing() {
		a.fail()
		return
	}
	h.isProposed = true
	a.proposedCount++
	s.leader.Propose(&logpb.Command{Body: &logpb.Command_Cut{Cut: &api.CutRecord{SnapshotId: h.member.snapshotID, Timestamp: a.timestamp}}}, func(storage.Effects) {
		if h.isLogged = true; h.member.barrier == h {
			h.member.isAwaited = false
		}
		a.loggedCount++
		if a.loggedCount == a.proposedCount {
			a.scheduleConfirmation()
		}
	})
}
