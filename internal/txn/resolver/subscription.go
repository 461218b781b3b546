package resolver

import (
	"maps"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

const (
	// resubscriptionInterval spaces the rounds of a subscriber, which replace a lost notice or leader.
	resubscriptionInterval = service.AbandonedDelay
	// maxSubscriptionCount bounds the transactions with subscribers on one leader to about 6 MB.
	maxSubscriptionCount = 1 << 16
)

// subscription holds the partitions that await the next record of one transaction on this one.
type subscription struct {
	partitionIDs []uint64
	expiryTime   time.Duration
}

// NewUndecidedResponse returns the answer to status, and subscribes its sender if that asks for it.
func (s *Service) NewUndecidedResponse(status *api.Status, mayLackRecord bool) *api.Response {
	response := &api.Response{Outcome: &api.Outcome{MayLackRecord: mayLackRecord}}
	subscriberID, id := status.SubscriberPartitionId, api.TransactionID(status.TransactionId)
	if subscriberID == 0 || len(s.subscriptions) >= maxSubscriptionCount || !s.cluster.IsKnownPartition(subscriberID) {
		return response
	}
	partitionIDs := s.subscriptions[id].partitionIDs
	if !slices.Contains(partitionIDs, subscriberID) {
		if len(partitionIDs) == api.MaxParticipants {
			return response
		}
		partitionIDs = append(partitionIDs, subscriberID)
	}
	if s.subscriptions == nil {
		s.subscriptions = map[api.TransactionID]subscription{}
	}
	s.subscriptions[id] = subscription{partitionIDs, s.leader.Loop.Now() + 2*resubscriptionInterval}
	response.IsSubscribed = true
	return response
}

// NotifySubscribers must follow the apply of each record of id.
func (s *Service) NotifySubscribers(id api.TransactionID) {
	for _, partitionID := range s.subscriptions[id].partitionIDs {
		notice := &api.RecordNotice{TransactionId: slices.Clone(id[:])}
		s.peers.CallPartition(partitionID, &api.Request{Body: &api.Request_RecordNotice{RecordNotice: notice}}, nil)
	}
	delete(s.subscriptions, id)
}

// HasSubscriptions reports whether further sweeps are needed to expire them.
func (s *Service) HasSubscriptions() bool { return len(s.subscriptions) > 0 }

func (s *Service) sweepSubscriptions() {
	now := s.leader.Loop.Now()
	maps.DeleteFunc(s.subscriptions, func(_ api.TransactionID, entry subscription) bool { return now >= entry.expiryTime })
}

// handleNotice leaves the round to the next sweep unless something waits for the transaction, since
// the client's Finish usually follows.
func (s *Service) handleNotice(notice *api.RecordNotice) {
	r := s.transactions.FindPrepared(api.TransactionID(notice.TransactionId))
	if r == nil || r.lastRound == nil {
		return
	}
	r.lastRound.needsSuccessor = true
	if _, hasSubscribers := s.subscriptions[r.ID]; hasSubscribers || r.Owner.IsAwaited() {
		s.resolveInSweep(r, r.lastRound.isForcing)
	}
}

// RefreshPrepared is ResolvePrepared without regard to a subscription.
func (s *Service) RefreshPrepared(r *Record, forcesOutcome bool) {
	if r.lastRound != nil {
		r.lastRound.needsSuccessor = true
	}
	s.ResolvePrepared(r, forcesOutcome)
}

// awaitsNotice reports whether a repetition of the last round of r would learn nothing. No record
// announces that a participant has stopped waiting for a silent client's commit, so that needs rounds.
func (s *Service) awaitsNotice(r *Record, forcesOutcome bool) bool {
	now, last := s.leader.Loop.Now(), r.lastRound
	isSubscribed := last.hasSubscription && !last.needsSuccessor && last.unansweredCount == 0
	if !isSubscribed || len(r.Observers) > 0 || forcesOutcome && r.mustAbortPendingCommit || s.transactions.HasLostLease(r) {
		return false
	}
	return now-last.queryTime < resubscriptionInterval || !s.limits.roundPacer.AllowRetry(now, last.queryTime)
}
