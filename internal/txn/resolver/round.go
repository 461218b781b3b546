package resolver

import (
	"cmp"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/txn/lease"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// A prepare record delays all feeds of its partition, and the archive. These bound its age if the transaction
// belongs to a restricted certificate, whose client also chooses the transaction's timeout.
const (
	// maxRestrictedLeaseDelay ends the wait for a commit that has not reached its partition.
	maxRestrictedLeaseDelay = 2 * service.AbandonedDelay
	// maxRestrictedCommitDelay ends the wait for one that is executing, which a client can restart at will.
	maxRestrictedCommitDelay = 30 * time.Second
)

// queryRound is one round of asking for the outcome of a prepared transaction.
type queryRound struct {
	startTime time.Duration
	// isForcing and isConflict are the fields of the round's status queries.
	isForcing, isConflict bool
	// leaseKey is zero if no lease may delay the end of the transaction, as when a client has asked for it.
	leaseKey lease.Key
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
	// hasSubscription is set once an undecided answer has promised a notice. needsSuccessor is set once one
	// has not, or a notice has arrived.
	hasSubscription, needsSuccessor bool
	// observers are the status queries that precede the round. Only they may be answered
	// as undecided: a later one may follow a commit that was acknowledged meanwhile.
	observers []service.Call
}

// ResolveForObservers resolves r until its status queries are answered, or an outage
// leaves that to the sweep.
func (s *Service) ResolveForObservers(r *Record) {
	if _, isBlocked := s.findUnavailableParticipant(r); isBlocked || s.leader.IsFrozen() || !r.Owner.IsPrepared() || len(r.Observers) == 0 {
		return
	}
	s.startResolution(r, slices.ContainsFunc(r.Observers, isForcingQuery), slices.ContainsFunc(r.Observers, IsConflictQuery))
	if round := r.lastRound; !round.hasTimer {
		round.hasTimer = true
		s.leader.Loop.After(service.RetryInterval, func() {
			round.hasTimer = false
			s.ResolveForObservers(r)
		})
	}
}

func isForcingQuery(call service.Call) bool { return call.GetRequest().GetStatus().GetSettle() }

func isForcingClientQuery(call service.Call) bool {
	return isForcingQuery(call) && !call.GetRequest().GetStatus().GetPrepared()
}

func isForcingQueryWithoutSession(call service.Call) bool {
	return isForcingQuery(call) && call.GetRequest().GetStatus().SessionId == 0
}

// IsConflictQuery reports whether call forces an outcome because a transaction waits for it.
func IsConflictQuery(call service.Call) bool { return call.GetRequest().GetStatus().GetConflict() }

// IsLostContextQuery reports whether call forces an outcome because a participant has lost its context.
func IsLostContextQuery(call service.Call) bool {
	return call.GetRequest().GetStatus().GetContextLost()
}

// ResolvePrepared is startResolution for any reason but a wound.
func (s *Service) ResolvePrepared(r *Record, forcesOutcome bool) {
	s.startResolution(r, forcesOutcome, false)
}

// startResolution asks for the outcome of prepared transaction r. The coordinator asks all
// participants, and any other participant asks the coordinator. With forcesOutcome, a
// participant that is not prepared refuses the transaction.
func (s *Service) startResolution(r *Record, forcesOutcome, isConflict bool) {
	r.mustAbortPendingCommit = r.mustAbortPendingCommit || isConflict
	if last := r.lastRound; last != nil && (last.isForcing || !forcesOutcome) && (s.awaitsNotice(r, forcesOutcome) || !s.allowNextRound(r)) {
		return
	}
	if _, isBlocked := s.findUnavailableParticipant(r); !isBlocked {
		s.startRound(r, forcesOutcome, isConflict)
	}
}

// allowNextRound reports whether the last round of r may be repeated now. A round costs messages
// in proportion to the participants, and so does the interval after its last query.
func (s *Service) allowNextRound(r *Record) bool {
	now, last := s.leader.Loop.Now(), r.lastRound
	interval := service.RetryInterval * time.Duration(1+len(r.Participants)/wideParticipantCount)
	return now-last.queryTime >= interval && (last.unansweredCount == 0 || s.limits.roundPacer.AllowRetry(now, last.queryTime))
}

func (s *Service) startRound(r *Record, forcesOutcome, isConflict bool) {
	s.leader.Metrics.Increment(metrics.Resolutions)
	// Otherwise each renewal of a subscription would be followed by a forcing round.
	forcesOutcome = forcesOutcome || r.lastRound != nil && r.lastRound.isForcing && r.lastRound.hasSubscription
	isConflict = isConflict || forcesOutcome && (r.mustAbortPendingCommit || s.exceedsRestrictedAge(r, maxRestrictedCommitDelay))
	round := &queryRound{
		startTime: s.leader.Loop.Now(), isForcing: forcesOutcome, isConflict: isConflict, prepareTimestamp: s.leader.Partition.Prepared.Get(r.ID).Record.Timestamp,
		participants: []uint64{s.leader.PartitionID}, lossCountsByID: map[uint64]uint64{s.leader.PartitionID: 0}, observers: slices.Clone(r.Observers),
		queryQueue: s.newQueryQueue(r),
	}
	if !r.hasAbortReport && !s.exceedsRestrictedAge(r, maxRestrictedLeaseDelay) && !slices.ContainsFunc(r.Observers, isForcingQueryWithoutSession) {
		round.leaseKey = r.Owner.GetLeaseKey()
	}
	r.lastRound, r.hasForcedOutcome = round, r.hasForcedOutcome || forcesOutcome
	if coordinator := r.ID.HomePartitionID(); coordinator != s.leader.PartitionID {
		round.lossCountsByID[coordinator] = api.FindLossCount(s.leader.Partition.Prepared.Get(r.ID).Record, coordinator)
		s.queryStatus(r, round, coordinator)
		s.queryAbortRecord(r, round)
	} else {
		s.countPrepared(r, round, s.records.GetPreparedOutcome(r.ID))
		s.sendQueuedQueries(r, round)
	}
}

// exceedsRestrictedAge reports whether r belongs to a restricted certificate, and has been prepared for maxAge.
func (s *Service) exceedsRestrictedAge(r *Record, maxAge time.Duration) bool {
	return r.ID.GetOwnerTag() != 0 && s.leader.Loop.Now()-s.leader.Partition.Prepared.Get(r.ID).Time >= maxAge
}

// sendQueuedQueries sends those queries of the coordinator's round that its queue has room for.
func (s *Service) sendQueuedQueries(r *Record, round *queryRound) {
	for r.Owner.IsPrepared() {
		partitionID, isDue := round.takeNextParticipant()
		if !isDue {
			return
		}
		s.queryStatus(r, round, partitionID)
	}
}

func (s *Service) queryStatus(r *Record, round *queryRound, partitionID uint64) {
	// The loss may include the split that created the partition.
	if (s.records.PrecedesLoss(r.ID) || slices.Contains(s.absentIDs, partitionID)) && !s.cluster.IsKnownPartition(partitionID) {
		s.countLostRecord(r, round)
		return
	}
	request := &api.Request{Body: &api.Request_Status{Status: &api.Status{
		TransactionId: r.ID[:], Settle: round.isForcing, Conflict: round.isConflict, Prepared: true, PrepareTimestamp: round.prepareTimestamp,
		ContextLost: slices.ContainsFunc(round.observers, IsLostContextQuery), LossCount: new(round.lossCountsByID[partitionID]),
	}}}
	if status := request.GetStatus(); s.cluster.IsActive(format.SessionLeases) {
		status.SessionId, status.SessionNumber, status.SubscriberPartitionId = round.leaseKey.SessionID, round.leaseKey.Number, s.leader.PartitionID
	}
	round.unansweredCount++
	round.recordQuery(partitionID, s.leader.Loop.Now())
	s.peers.CallPartition(partitionID, request, func(response *api.Response) {
		round.recordAnswer(partitionID, response.Outcome)
		if response.Outcome.GetState() == api.TransactionState_TRANSACTION_STATE_UNDECIDED {
			round.hasSubscription, round.needsSuccessor = true, round.needsSuccessor || !response.IsSubscribed
		}
		if round.unansweredCount--; !s.leader.IsFrozen() && r.Owner.IsPrepared() {
			s.receiveStatus(r, round, response.Outcome)
			if round.isBudgeted && !r.Owner.IsPrepared() {
				s.transactions.ForceOutcomeOnLoop(r.ID)
			}
			s.sendQueuedQueries(r, round)
			s.leader.RunWoken()
		}
	})
}

func (s *Service) receiveStatus(r *Record, round *queryRound, outcome *api.Outcome) {
	isCoordinator := r.ID.HomePartitionID() == s.leader.PartitionID
	switch state := outcome.GetState(); {
	case outcome.IsLost(), state == api.TransactionState_TRANSACTION_STATE_EXPIRED && s.records.MayHaveLostOutcome(r.ID):
		s.countLostRecord(r, round)
	case state == api.TransactionState_TRANSACTION_STATE_EXPIRED:
		// A commit's outcome is purged only after all participants have finished.
		s.logResolvedOutcome(r, round, api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_TIMEOUT))
	case outcome.IsCommitted() && !isCoordinator && !slices.Contains(outcome.Participants, s.leader.PartitionID):
		// The list is the closure of the prepare records from the coordinator on, and those hold every
		// write. This record is from another copy of the commit, which was routed differently.
		s.logResolvedOutcome(r, round, api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_SETTLED))
	case outcome.IsFinal():
		s.logResolvedOutcome(r, round, outcome)
	case state == api.TransactionState_TRANSACTION_STATE_PREPARED && isCoordinator:
		s.countPrepared(r, round, outcome)
	default:
		if state == api.TransactionState_TRANSACTION_STATE_UNDECIDED {
			r.undecidedTime = max(r.undecidedTime, round.startTime)
			r.mustAbortPendingCommit = r.mustAbortPendingCommit || round.isForcing && slices.ContainsFunc(r.Observers, isForcingClientQuery)
		}
		r.Observers = slices.DeleteFunc(r.Observers, func(call service.Call) bool {
			status := call.GetRequest().GetStatus()
			maySubscribe := round.isForcing && status.GetSubscriberPartitionId() != 0 && !status.GetConflict()
			if status.GetSettle() && !maySubscribe || !slices.Contains(round.observers, call) {
				return false
			}
			call.Respond(s.NewUndecidedResponse(status, outcome.GetMayLackRecord()))
			return true
		})
	}
}

// countPrepared records at the coordinator that one participant is prepared, and
// commits once all are.
func (s *Service) countPrepared(r *Record, round *queryRound, outcome *api.Outcome) {
	if api.AreDigestsInConflict(round.commitDigest, outcome.CommitDigest) {
		s.logResolvedOutcome(r, round, api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_SETTLED))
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
		s.transactions.LogOutcome(r, api.NewLostOutcome(round.participants))
		return
	}
	s.logResolvedOutcome(r, round, &api.Outcome{
		State: api.TransactionState_TRANSACTION_STATE_COMMITTED, Timestamp: round.timestamp, Participants: round.participants,
	})
}

// logResolvedOutcome logs a resolved outcome. The coordinator also tells the other participants.
func (s *Service) logResolvedOutcome(r *Record, round *queryRound, outcome *api.Outcome) {
	if outcome.IsCommitted() {
		s.leader.Metrics.Increment(metrics.ResolvedCommits)
	} else {
		s.leader.Metrics.Increment(metrics.ResolvedAborts)
	}
	for _, partitionID := range round.participants[1:] {
		finish := &api.Finish{TransactionId: r.ID[:], Outcome: outcome}
		s.peers.CallPartition(partitionID, &api.Request{Body: &api.Request_Finish{Finish: finish}}, nil)
	}
	s.transactions.LogOutcome(r, outcome)
}
