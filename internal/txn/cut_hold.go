package txn

import (
	"cmp"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// This file has a partition's side of a cut; see cut.go.

const (
	// maxJoinDelay is how long a commit may have waited before no further hold begins
	// ahead of it. Overlapping holds would otherwise starve it.
	maxJoinDelay = 5 * time.Millisecond
	// maxSwitchDelay bounds how long a cut keeps a planned switch from starting its handoff.
	maxSwitchDelay = time.Second
	// holdLifetime is how long a hold is remembered. It outlasts the rounds of its attempt.
	holdLifetime = 3 * maxRoundTimeout
)

// commitHold is one attempt's hold on this partition.
type commitHold struct {
	request *api.Cut
	// respond answers request once the hold has begun.
	respond func(*api.CutReply)
	// admittedCount is that of holdState when the hold began.
	admittedCount uint64
	// minTimestamp is the highest response to a pin of its snapshots since the hold arrived.
	minTimestamp int64
	// isReleased is set once the release has arrived, and hasReplied before if it may succeed.
	hasReplied, isReleased bool
}

type holdState struct {
	// byAttemptID has the holds of the last holdLifetime, and unfinished those whose release may yet succeed.
	byAttemptID, unfinished map[uint64]*commitHold
	// surveyTimes has, by snapshot ID, the latest survey that no logged cut has followed.
	surveyTimes map[uint64]time.Duration
	// active holds delay commits, and queued ones begin after those commits.
	active, queued []*commitHold
	// waiters continue the delayed commits, of which the first arrived at waitStartTime.
	waiters       []func()
	waitStartTime time.Duration
	// admittedCount counts the commits that have passed checkHolds.
	admittedCount uint64
}

// checkHolds reports whether the commit of c may get a timestamp. Otherwise it repeats
// the call of c once that is so.
func (m *Manager) checkHolds(c *context) bool {
	holds := &m.holds
	if len(holds.active) == 0 {
		holds.admittedCount++
		return true
	}
	if len(holds.waiters) == 0 {
		holds.waitStartTime = m.Loop.Now()
	}
	holds.waiters = append(holds.waiters, m.newRepetition(c))
	return false
}

func (m *Manager) handleCutCall(call Call, request *api.Cut) {
	m.handleCut(request, func(reply *api.CutReply) {
		if reply == nil {
			call.Respond(nil)
		} else {
			call.Respond(&api.Response{CutReply: reply})
		}
	})
}

// handleCut responds with nil to a copy of a step that another copy answers.
func (m *Manager) handleCut(request *api.Cut, respond func(*api.CutReply)) {
	switch {
	case m.isFrozen:
		respond(&api.CutReply{})
	case request.Step == api.CutStep_CUT_STEP_SURVEY:
		m.recordSurvey(request.SnapshotIds)
		m.replica.ConfirmLeadership(func() { respond(m.describeCut(request)) })
	case request.Step == api.CutStep_CUT_STEP_HOLD:
		m.requestHold(request, respond)
	case request.Step == api.CutStep_CUT_STEP_READ_CLOCK:
		m.replica.ConfirmLeadership(func() { respond(m.describeWriters(request.TransactionIds)) })
	case request.Step == api.CutStep_CUT_STEP_RELEASE:
		m.releaseHold(request, respond)
	default:
		respond(&api.CutReply{})
	}
}

func (m *Manager) recordSurvey(snapshotIDs []uint64) {
	if m.holds.surveyTimes == nil {
		m.holds.surveyTimes = make(map[uint64]time.Duration)
	}
	for _, snapshotID := range snapshotIDs {
		m.holds.surveyTimes[snapshotID] = m.Loop.Now()
	}
}

// DelaysSwitch reports whether a switch that began at startTime should wait for an earlier
// cut. A new leader fails the attempt, so frequent switches would otherwise starve the snapshot.
func (m *Manager) DelaysSwitch(startTime time.Duration) bool {
	now := m.Loop.Now()
	isAwaited := func(cutTime time.Duration) bool {
		return cutTime <= startTime+maxJoinDelay && now-cutTime < maxSwitchDelay
	}
	for _, surveyTime := range m.holds.surveyTimes {
		if isAwaited(surveyTime) {
			return true
		}
	}
	for _, cut := range m.cutsBySnapshotID {
		if cut.call != nil && isAwaited(cut.call.GetArrivalTime()) {
			return true
		}
	}
	return false
}

// describeCut answers request from the applied state.
func (m *Manager) describeCut(request *api.Cut) *api.CutReply {
	state := m.partition.State
	unpinnedIDs := slices.DeleteFunc(slices.Clone(request.SnapshotIds), func(snapshotID uint64) bool { return m.partition.GetPin(snapshotID) != nil })
	if request.RangeGeneration != state.Partition.RangeGeneration || request.Step == api.CutStep_CUT_STEP_HOLD && len(unpinnedIDs) > 0 {
		return &api.CutReply{}
	}
	var writerIDs [][]byte
	for _, writer := range m.listPreparedWriters(snapshotScope{timestamp: state.Clock, bounds: &api.RangeRead{Start: request.Start, End: request.End}}) {
		writerIDs = append(writerIDs, writer.ID[:])
	}
	reply := m.describeWriters(writerIDs)
	reply.UnpinnedIds = unpinnedIDs
	return reply
}

// describeWriters omits the transactions that are not prepared. The clock covers those that have committed.
func (m *Manager) describeWriters(ids [][]byte) *api.CutReply {
	reply := &api.CutReply{Accepted: true, Clock: m.partition.State.Clock}
	for _, id := range ids {
		if len(id) != api.TransactionIDBytes {
			return &api.CutReply{}
		}
		if prepared := m.partition.GetPrepared(api.TransactionID(id)); prepared != nil {
			reply.Writers = append(reply.Writers, &api.CutWriter{TransactionId: id, Participants: prepared.Record.Participants})
		}
	}
	return reply
}

// getOrAddHold returns the hold of the attempt of request.
func (m *Manager) getOrAddHold(request *api.Cut) (hold *commitHold, isNew bool) {
	holds := &m.holds
	attemptID := request.AttemptId
	if hold := holds.byAttemptID[attemptID]; hold != nil {
		return hold, false
	}
	if holds.byAttemptID == nil {
		holds.byAttemptID, holds.unfinished = make(map[uint64]*commitHold), make(map[uint64]*commitHold)
	}
	hold = &commitHold{request: request}
	byAttemptID, unfinished := holds.byAttemptID, holds.unfinished
	byAttemptID[attemptID], unfinished[attemptID] = hold, hold
	m.Loop.After(holdLifetime, func() {
		delete(byAttemptID, attemptID)
		delete(unfinished, attemptID)
	})
	return hold, true
}

// requestHold lets a hold wait only for those of lower priority, so attempts cannot deadlock.
func (m *Manager) requestHold(request *api.Cut, respond func(*api.CutReply)) {
	holds := &m.holds
	hold, isNew := m.getOrAddHold(request)
	if !isNew {
		respond(nil)
		return
	}
	hold.respond = respond
	switch {
	case len(holds.waiters) == 0 || m.Loop.Now()-holds.waitStartTime < maxJoinDelay:
		m.beginHold(hold)
	case slices.ContainsFunc(holds.active, func(active *commitHold) bool { return active.request.Priority >= request.Priority }):
		respond(&api.CutReply{})
	default:
		holds.queued = append(holds.queued, hold)
	}
}

// beginHold replies once the records that were proposed before it have their timestamps.
func (m *Manager) beginHold(hold *commitHold) {
	m.holds.active, hold.admittedCount = append(m.holds.active, hold), m.holds.admittedCount
	m.Loop.After(min(time.Duration(hold.request.HoldTimeoutMs)*time.Millisecond, maxRoundTimeout), m.skipIfFrozen(func() { m.endHold(hold) }))
	reply := func(storage.Effects) {
		description := m.describeCut(hold.request)
		hold.hasReplied = description.Accepted
		hold.respond(description)
	}
	if m.proposalCount == 0 {
		reply(storage.Effects{})
		return
	}
	m.propose(&api.Command{}, reply)
	m.replica.ExpediteProposals()
}

// releaseHold accepts only if nothing was admitted since the hold began, which may have timed
// out. The applied entry proves that no other leader has admitted anything either.
func (m *Manager) releaseHold(request *api.Cut, respond func(*api.CutReply)) {
	hold, _ := m.getOrAddHold(request)
	switch {
	case hold.isReleased:
		respond(nil)
	case !hold.hasReplied || hold.admittedCount != m.holds.admittedCount || request.Timestamp <= 0:
		delete(m.holds.unfinished, request.AttemptId)
		respond(&api.CutReply{})
	default:
		m.propose(&api.Command{Body: &api.Command_Cut{Cut: &api.CutRecord{SnapshotIds: request.SnapshotIds, Timestamp: request.Timestamp}}}, func(storage.Effects) {
			delete(m.holds.unfinished, request.AttemptId)
			for _, snapshotID := range request.SnapshotIds {
				delete(m.holds.surveyTimes, snapshotID)
			}
			respond(&api.CutReply{Accepted: request.Timestamp >= hold.minTimestamp})
		})
	}
	hold.isReleased = true
	m.endHold(hold)
}

// endHold does nothing unless hold is active or queued.
func (m *Manager) endHold(hold *commitHold) {
	holds := &m.holds
	if index := slices.Index(holds.queued, hold); index >= 0 {
		holds.queued = slices.Delete(holds.queued, index, index+1)
		hold.respond(&api.CutReply{})
	}
	index := slices.Index(holds.active, hold)
	if index < 0 {
		return
	}
	if holds.active = slices.Delete(holds.active, index, index+1); len(holds.active) == 0 {
		waiters, queued := holds.waiters, holds.queued
		holds.waiters, holds.queued = nil, nil
		for _, resume := range waiters {
			resume()
		}
		for _, next := range queued {
			m.beginHold(next)
		}
	}
}

// respondToPin reports a timestamp that no successful cut of the snapshot is below, because the
// client reads at the highest one that it receives.
func (m *Manager) respondToPin(call Call) {
	snapshotID := call.GetRequest().GetPin().SnapshotId
	timestamp := cmp.Or(m.partition.GetPin(snapshotID).GetCutTimestamp(), m.partition.State.Clock)
	for _, hold := range m.holds.unfinished {
		if slices.Contains(hold.request.SnapshotIds, snapshotID) {
			hold.minTimestamp = max(hold.minTimestamp, timestamp)
		}
	}
	call.Respond(&api.Response{Timestamp: timestamp})
}
