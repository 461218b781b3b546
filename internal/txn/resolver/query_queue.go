package resolver

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// maxAwaitedQueryCount bounds the queries of one round that are unanswered or undecided. Queries
// share the urgent queue with Raft's messages, and each answer lists all participants.
const maxAwaitedQueryCount = 64

// queryQueue orders and limits the status queries of one round. Participants that an earlier round
// found prepared are queried once all others have voted, so a round that stays undecided costs no
// messages for them. An outcome still rests on the answers to one round.
type queryQueue struct {
	// queuedIDs and deferredIDs are yet to be queried. The latter were in isPrepared when added.
	queuedIDs, deferredIDs []uint64
	// awaitedIDs are queried, and have not answered or have answered as undecided.
	awaitedIDs []uint64
	// isPrepared holds the partitions that answered their latest query as prepared. The rounds of
	// a transaction share it. It is nil in a round that sends all its queries at once.
	isPrepared map[uint64]bool
	// queryTime is when the round began or last sent a query.
	queryTime time.Duration
}

// newQueryQueue returns the queue for the next round of r. During an outage that round queries all
// participants, since any one may be the only reachable one that knows of an abort.
func (s *Service) newQueryQueue(r *Record) queryQueue {
	queue := queryQueue{queryTime: s.leader.Loop.Now()}
	if len(r.Participants) <= maxProbedParticipantCount || r.ID.HomePartitionID() != s.leader.PartitionID {
		return queue
	}
	if _, isBlocked := s.findUnavailableParticipant(r); isBlocked {
		return queue
	}
	if r.lastRound != nil && r.lastRound.isPrepared != nil {
		queue.isPrepared = r.lastRound.isPrepared
	} else {
		queue.isPrepared = map[uint64]bool{}
	}
	return queue
}

func (q *queryQueue) addParticipant(partitionID uint64) {
	if q.isPrepared[partitionID] {
		q.deferredIDs = append(q.deferredIDs, partitionID)
	} else {
		q.queuedIDs = append(q.queuedIDs, partitionID)
	}
}

// takeNextParticipant removes the next participant, if it may be queried now.
func (q *queryQueue) takeNextParticipant() (partitionID uint64, isDue bool) {
	if len(q.queuedIDs)+len(q.awaitedIDs) == 0 {
		q.queuedIDs, q.deferredIDs = q.deferredIDs, nil
	}
	if len(q.queuedIDs) == 0 || q.isPrepared != nil && len(q.awaitedIDs) >= maxAwaitedQueryCount {
		return 0, false
	}
	partitionID, q.queuedIDs = q.queuedIDs[0], q.queuedIDs[1:]
	return partitionID, true
}

func (q *queryQueue) recordQuery(partitionID uint64, now time.Duration) {
	q.awaitedIDs, q.queryTime = append(q.awaitedIDs, partitionID), now
	delete(q.isPrepared, partitionID)
}

func (q *queryQueue) recordAnswer(partitionID uint64, outcome *api.Outcome) {
	if outcome.GetState() == api.TransactionState_TRANSACTION_STATE_UNDECIDED {
		return
	}
	index := slices.Index(q.awaitedIDs, partitionID)
	q.awaitedIDs = slices.Delete(q.awaitedIDs, index, index+1)
	if q.isPrepared != nil && outcome.State == api.TransactionState_TRANSACTION_STATE_PREPARED {
		q.isPrepared[partitionID] = true
	}
}
