package txn

import (
	"cmp"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// resolution is one round of asking for the outcome of a prepared transaction.
type resolution struct {
	startTime time.Duration
	// isForcing and isConflict are the fields of the round's status queries.
	isForcing, isConflict bool
	// isBudgeted is set if the round counts against maxSweepRoundRate.
	isBudgeted bool
	// prepareTimestamp is that of this partition's record.
	prepareTimestamp int64
	// participants is the union of the lists in the prepare records seen so far.
	participants []uint64
	// lossCountsByID holds the count of each of participants, from the first record that lists it.
	lossCountsByID map[uint64]uint64
	pendingCount   int
	queryQueue
	// unansweredCount is the number of the round's status queries without a response.
	unansweredCount int
	timestamp       int64
	hasTimer        bool
	// commitDigest is the first digest other than 0 in the prepare records seen so far.
	commitDigest uint64
	// hasLostRecord is set once a participant could not tell whether it had prepared.
	hasLostRecord bool
	// observers are the status queries that precede the round. Only they may be answered
	// as undecided: a later one may follow a commit that was acknowledged meanwhile.
	observers []Call
}

func (m *Manager) handleStatus(call Call, status *api.Status) { m.answerStatus(call, status, true) }

func (m *Manager) answerStatus(call Call, status *api.Status, mayDefer bool) {
	id := api.TransactionID(status.TransactionId)
	c := m.transactionsByID[id]
	if status.OwnRecord && c != nil && c.state == stateCommitting {
		m.leader.ExpediteProposals()
	}
	switch {
	case m.reportRecord(call, id, c):
	case !status.Settle, isAbandonmentQuery(status) && m.mayHavePendingCommit(c):
		undecided := &api.Outcome{MayLackRecord: c == nil && m.mayLackForeignRecord(status) || m.mayHaveLostRecord(status)}
		m.leader.RespondAsLeader(call, &api.Response{Outcome: undecided})
	case c == nil && m.refuseIfForeign(call, id):
	case m.refuseIfRecordMayBeLost(call, id, c):
	case mayDefer && m.deferBehindQueuedCommits(call, status):
	default:
		m.writeAbortRecord(call, id, c)
	}
}

// writeAbortRecord durably refuses a transaction that has no record, and then answers call.
// A commit that is still in the network finds the refusal.
func (m *Manager) writeAbortRecord(call Call, id api.TransactionID, c *transaction) {
	if c == nil {
		c = m.addTransaction(id, 0)
	}
	cause := api.AbortCause_ABORT_CAUSE_SETTLED
	if c.state == stateAborted {
		cause = c.abortCause
	} else if c.IsWaiting() || isConflictQuery(call) {
		cause = api.AbortCause_ABORT_CAUSE_CONFLICT
	}
	c.addObserver(call)
	m.logOutcome(c, c.newAbortedOutcome(cause))
}

// resolveForObservers resolves c until its status queries are answered, or an outage
// leaves that to the sweep.
func (m *Manager) resolveForObservers(c *transaction) {
	if _, isBlocked := m.findUnavailableParticipant(c); isBlocked || m.leader.IsFrozen() || c.state != statePrepared || len(c.observers) == 0 {
		return
	}
	m.startResolution(c, slices.ContainsFunc(c.observers, isForcingQuery), slices.ContainsFunc(c.observers, isConflictQuery))
	if round := c.resolution; !round.hasTimer {
		round.hasTimer = true
		m.Loop.After(service.RetryInterval, func() {
			round.hasTimer = false
			m.resolveForObservers(c)
		})
	}
}

func isForcingQuery(call Call) bool { return call.GetRequest().GetStatus().GetSettle() }

func isForcingClientQuery(call Call) bool {
	return isForcingQuery(call) && !call.GetRequest().GetStatus().GetPrepared()
}

func isConflictQuery(call Call) bool { return call.GetRequest().GetStatus().GetConflict() }

// resolvePrepared is startResolution for any reason but a wound.
func (m *Manager) resolvePrepared(c *transaction, forcesOutcome bool) {
	m.startResolution(c, forcesOutcome, false)
}

// startResolution asks for the outcome of prepared transaction c. The home asks all
// participants, and any other participant asks the home. With forcesOutcome, a
// participant that is not prepared refuses the transaction.
func (m *Manager) startResolution(c *transaction, forcesOutcome, isConflict bool) {
	c.mustAbortPendingCommit = c.mustAbortPendingCommit || isConflict
	if last := c.resolution; last != nil && (last.isForcing || !forcesOutcome) && !m.allowNextRound(c) {
		return
	}
	if _, isBlocked := m.findUnavailableParticipant(c); !isBlocked {
		m.startRound(c, forcesOutcome, isConflict)
	}
}

// allowNextRound reports whether the last round of c may be repeated now. A round costs messages
// in proportion to the participants, and so does the interval after its last query.
func (m *Manager) allowNextRound(c *transaction) bool {
	now, last := m.Loop.Now(), c.resolution
	interval := service.RetryInterval * time.Duration(1+len(c.participants)/wideParticipantCount)
	return now-last.queryTime >= interval && (last.unansweredCount == 0 || m.roundPacer.AllowRetry(now, last.queryTime))
}

func (m *Manager) startRound(c *transaction, forcesOutcome, isConflict bool) {
	m.Metrics.Increment(metrics.Resolutions)
	isConflict = isConflict || forcesOutcome && c.mustAbortPendingCommit
	round := &resolution{
		startTime: m.Loop.Now(), isForcing: forcesOutcome, isConflict: isConflict, prepareTimestamp: m.partition.Prepared.Get(c.ID).Record.Timestamp,
		participants: []uint64{m.id}, lossCountsByID: map[uint64]uint64{m.id: 0}, observers: slices.Clone(c.observers),
		queryQueue: m.newQueryQueue(c),
	}
	c.resolution, c.hasForcedOutcome = round, c.hasForcedOutcome || forcesOutcome
	if coordinator := c.ID.HomePartitionID(); coordinator != m.id {
		round.lossCountsByID[coordinator] = api.FindLossCount(m.partition.Prepared.Get(c.ID).Record, coordinator)
		m.queryStatus(c, round, coordinator)
		m.queryAbortRecord(c, round)
	} else {
		m.countPrepared(c, round, m.getPreparedOutcome(c))
		m.sendQueuedQueries(c, round)
	}
}

// sendQueuedQueries sends those queries of the home's round that its queue has room for.
func (m *Manager) sendQueuedQueries(c *transaction, round *resolution) {
	for c.state == statePrepared {
		partitionID, isDue := round.takeNextParticipant()
		if !isDue {
			return
		}
		m.queryStatus(c, round, partitionID)
	}
}

func (m *Manager) queryStatus(c *transaction, round *resolution, partitionID uint64) {
	// The loss may include the split that created the partition.
	if (m.precedesLoss(c.ID) || slices.Contains(m.absentIDs, partitionID)) && !m.cluster.IsKnownPartition(partitionID) {
		m.countLostRecord(c, round)
		return
	}
	request := &api.Request{Body: &api.Request_Status{Status: &api.Status{
		TransactionId: c.ID[:], Settle: round.isForcing, Conflict: round.isConflict, Prepared: true, PrepareTimestamp: round.prepareTimestamp,
	}}}
	if m.cluster.IsActive(format.LossCounts) {
		request.GetStatus().LossCount = new(round.lossCountsByID[partitionID])
	}
	round.unansweredCount++
	round.recordQuery(partitionID, m.Loop.Now())
	m.peers.CallPartition(partitionID, request, func(response *api.Response) {
		round.recordAnswer(partitionID, response.Outcome)
		if round.unansweredCount--; !m.leader.IsFrozen() && c.state == statePrepared {
			m.receiveStatus(c, round, response.Outcome)
			if round.isBudgeted && c.state != statePrepared {
				m.resolveOnLoop(c.ID)
			}
			m.sendQueuedQueries(c, round)
			m.runWoken()
		}
	})
}

func (m *Manager) receiveStatus(c *transaction, round *resolution, outcome *api.Outcome) {
	isCoordinator := c.ID.HomePartitionID() == m.id
	switch state := outcome.GetState(); {
	case outcome.IsLost(), state == api.TransactionState_TRANSACTION_STATE_EXPIRED && m.mayHaveLostOutcome(c):
		m.countLostRecord(c, round)
	case state == api.TransactionState_TRANSACTION_STATE_EXPIRED:
		// A commit's outcome is purged only after all participants have finished.
		m.logResolvedOutcome(c, round, api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_TIMEOUT))
	case outcome.IsCommitted() && !isCoordinator && !slices.Contains(outcome.Participants, m.id):
		// The list is the closure of the prepare records from the home on, and those hold every
		// write. This record is from another copy of the commit, which was routed differently.
		m.logResolvedOutcome(c, round, api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_SETTLED))
	case outcome.IsFinal():
		m.logResolvedOutcome(c, round, outcome)
	case state == api.TransactionState_TRANSACTION_STATE_PREPARED && isCoordinator:
		m.countPrepared(c, round, outcome)
	default:
		if state == api.TransactionState_TRANSACTION_STATE_UNDECIDED {
			c.undecidedTime = max(c.undecidedTime, round.startTime)
			c.mustAbortPendingCommit = c.mustAbortPendingCommit || round.isForcing && slices.ContainsFunc(c.observers, isForcingClientQuery)
		}
		c.observers = slices.DeleteFunc(c.observers, func(call Call) bool {
			if isForcingQuery(call) || !slices.Contains(round.observers, call) {
				return false
			}
			call.Respond(&api.Response{Outcome: &api.Outcome{MayLackRecord: outcome.GetMayLackRecord()}})
			return true
		})
	}
}

// countPrepared records at the home that one participant is prepared, and
// commits once all are.
func (m *Manager) countPrepared(c *transaction, round *resolution, outcome *api.Outcome) {
	if api.AreDigestsInConflict(round.commitDigest, outcome.CommitDigest) {
		m.logResolvedOutcome(c, round, api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_SETTLED))
		return
	}
	round.timestamp, round.commitDigest = max(round.timestamp, outcome.Timestamp), cmp.Or(round.commitDigest, outcome.CommitDigest)
	for index, partitionID := range outcome.Participants {
		if _, isListed := round.lossCountsByID[partitionID]; !isListed {
			round.participants, round.lossCountsByID[partitionID] = append(round.participants, partitionID), api.GetLossCountAt(outcome, index)
			round.pendingCount++
			round.addParticipant(partitionID)
		}
	}
	if round.pendingCount > 0 {
		round.pendingCount--
		return
	}
	if round.hasLostRecord {
		m.logOutcome(c, api.NewLostOutcome(round.participants))
		return
	}
	m.logResolvedOutcome(c, round, &api.Outcome{
		State: api.TransactionState_TRANSACTION_STATE_COMMITTED, Timestamp: round.timestamp, Participants: round.participants,
	})
}

// logResolvedOutcome logs a resolved outcome. The home also tells the other participants.
func (m *Manager) logResolvedOutcome(c *transaction, round *resolution, outcome *api.Outcome) {
	if outcome.IsCommitted() {
		m.Metrics.Increment(metrics.ResolvedCommits)
	} else {
		m.Metrics.Increment(metrics.ResolvedAborts)
	}
	for _, partitionID := range round.participants[1:] {
		finish := &api.Finish{TransactionId: c.ID[:], Outcome: outcome}
		m.peers.CallPartition(partitionID, &api.Request{Body: &api.Request_Finish{Finish: finish}}, nil)
	}
	m.logOutcome(c, outcome)
}
