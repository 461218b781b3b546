package txnclient

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/router"
)

const (
	// RenewalInterval lets a renewal be a second late before the lease is lost.
	RenewalInterval = api.LeaseTimeout / 3
	// firstRenewalAge exceeds a failover, which would otherwise make all clients renew.
	firstRenewalAge = api.LeaseTimeout / 2
	// minRenewalAge exempts the transactions for which the next round is early enough.
	minRenewalAge = firstRenewalAge - RenewalInterval
	// busyRegistrationCount is the number from which the client's own requests may delay a renewal.
	busyRegistrationCount = 32
)

// Session renews the leases that keep a client's transactions from expiring. Its task runs only while it
// has work. It takes no mutex, for which it would queue with the goroutines of those transactions.
type Session struct {
	cluster    Cluster
	id         uint64
	lastNumber atomic.Uint64
	// newest heads the list of the registrations that the task has not taken yet.
	newest                     atomic.Pointer[Registration]
	isRunning, isFetchingRoute atomic.Bool
	sequence                   atomic.Uint64
	// congestedRound is the latest renewal while IsCongested holds, and otherwise nil.
	congestedRound atomic.Pointer[round]

	// registrations belongs to the task, and is ordered by number.
	registrations []*Registration
}

// round is what RenewIfOverdue needs of the task's state.
type round struct {
	startTime time.Duration
	minNumber uint64
	nodeIDs   []uint64
}

// Registration stands for a transaction's contexts on the partitions that cover span.
type Registration struct {
	number uint64
	span   *api.Descriptor
	// These are monotonic times.
	startTime, deadline time.Duration
	hasEnded            atomic.Bool
	previous            *Registration
}

// NewSession returns a Session without registrations.
func NewSession(cluster Cluster) *Session {
	return &Session{cluster: cluster, id: cluster.Platform.GetRandom() | 1}
}

// GetID returns the api.TransactionHeader.SessionId.
func (s *Session) GetID() uint64 { return s.id }

// AllocateNumber returns the api.TransactionHeader.SessionNumber of a new transaction, which is not 0.
func (s *Session) AllocateNumber() uint64 { return s.lastNumber.Add(1) }

// IsIdle reports whether the task has ended.
func (s *Session) IsIdle() bool { return !s.isRunning.Load() }

// IsCongested reports whether so many transactions are open that a renewal may name ended ones too.
func (s *Session) IsCongested() bool { return s.congestedRound.Load() != nil }

// RenewIfOverdue renews all transactions if the task is late. now is the monotonic time. It does not block.
func (s *Session) RenewIfOverdue(now time.Duration) {
	last := s.congestedRound.Load()
	if last == nil || now-last.startTime < RenewalInterval+minRenewalAge || !s.congestedRound.CompareAndSwap(last, &round{now - minRenewalAge, last.minNumber, last.nodeIDs}) {
		return
	}
	request := &api.Request{Body: &api.Request_RenewLease{RenewLease: &api.RenewLease{
		SessionId: s.id, Sequence: s.sequence.Add(1), RangeBounds: []uint64{last.minNumber, s.lastNumber.Load() + 1 - last.minNumber}, UsesDedicatedConnection: true,
	}}}
	for _, nodeID := range last.nodeIDs {
		s.cluster.Router.SendOneWayToNode(nodeID, request)
	}
}

// RegisterTransaction renews the transaction with number on span, until EndRenewals or deadline.
func (s *Session) RegisterTransaction(number uint64, span *api.Descriptor, deadline time.Duration) *Registration {
	entry := &Registration{number: number, span: span, startTime: s.cluster.Platform.GetMonotonicTime(), deadline: deadline}
	for entry.previous = s.newest.Load(); !s.newest.CompareAndSwap(entry.previous, entry); {
		entry.previous = s.newest.Load()
	}
	if s.IsIdle() && s.isRunning.CompareAndSwap(false, true) {
		s.cluster.Platform.Go(s.runRounds)
	}
	return entry
}

// EndRenewals may be repeated.
func (r *Registration) EndRenewals() { r.hasEnded.Store(true) }

func (s *Session) runRounds() {
	clock := s.cluster.Platform
	for wakeTime := clock.GetMonotonicTime() + firstRenewalAge; clock.Sleep(s.cluster.Background, max(wakeTime-clock.GetMonotonicTime(), 0)) == nil; {
		now := clock.GetMonotonicTime()
		if s.updateRegistrations(now); len(s.registrations) > 0 {
			oldest := slices.MinFunc(s.registrations, func(a, b *Registration) int { return cmp.Compare(a.startTime, b.startTime) })
			if wakeTime = oldest.startTime + firstRenewalAge; now >= wakeTime {
				wakeTime = now + RenewalInterval
				s.renewLeases(now)
			} else {
				s.congestedRound.Store(nil)
			}
			continue
		}
		s.congestedRound.Store(nil)
		// A registration that has seen the task running is in newest by now.
		if s.isRunning.Store(false); s.newest.Load() == nil || !s.isRunning.CompareAndSwap(false, true) {
			return
		}
	}
}

// updateRegistrations takes the new ones, and drops those that have ended.
func (s *Session) updateRegistrations(now time.Duration) {
	hasEnded := func(entry *Registration) bool { return entry.hasEnded.Load() || now >= entry.deadline }
	s.registrations = slices.DeleteFunc(s.registrations, hasEnded)
	keptCount := len(s.registrations)
	for entry := s.newest.Swap(nil); entry != nil; {
		if !hasEnded(entry) {
			s.registrations = append(s.registrations, entry)
		}
		previous := entry.previous
		entry.previous, entry = nil, previous
	}
	slices.Reverse(s.registrations[keptCount:])
	slices.SortFunc(s.registrations, func(a, b *Registration) int { return cmp.Compare(a.number, b.number) })
}

// renewLeases awaits changed routes until the next round.
func (s *Session) renewLeases(now time.Duration) {
	renewals := s.buildRenewals(now)
	var congested *round
	if len(s.registrations) >= api.MaxLeaseRanges {
		congested = &round{startTime: now, minNumber: s.registrations[0].number}
		for _, renewal := range renewals {
			congested.nodeIDs = append(congested.nodeIDs, renewal.NodeID)
		}
	}
	s.congestedRound.Store(congested)
	s.cluster.Router.ExchangeWithNodes(s.cluster.Background, renewals, now+RenewalInterval)
}

// buildRenewals returns one for each node with a replica of a partition on which a transaction is due.
func (s *Session) buildRenewals(now time.Duration) (renewals []router.NodeRequest) {
	partitions := s.listDuePartitions(now)
	sequence, isBusy := s.sequence.Add(1), len(s.registrations) >= busyRegistrationCount
	rangeBounds, renewalsByNode := encodeRanges(s.registrations), map[uint64]*api.RenewLease{}
	for index := range partitions {
		// The rotation lets each partition's route be checked in some round.
		partition := partitions[(uint64(index)+sequence*api.MaxLeasePartitions)%uint64(len(partitions))]
		for _, nodeID := range partition.ListReplicas() {
			renewal := renewalsByNode[nodeID]
			if renewal == nil {
				renewal = &api.RenewLease{SessionId: s.id, Sequence: sequence, RangeBounds: rangeBounds, UsesDedicatedConnection: isBusy}
				renewalsByNode[nodeID] = renewal
				renewals = append(renewals, router.NodeRequest{NodeID: nodeID, Request: &api.Request{Body: &api.Request_RenewLease{RenewLease: renewal}}})
			}
			if len(renewal.PartitionIds) < api.MaxLeasePartitions {
				renewal.PartitionIds, renewal.Generations = append(renewal.PartitionIds, partition.Id), append(renewal.Generations, partition.Generation)
			}
		}
	}
	return renewals
}

// listDuePartitions returns the cached descriptors of the partitions that now cover the due spans.
func (s *Session) listDuePartitions(now time.Duration) (partitions []*api.Descriptor) {
	routes, isVisited, isListed := s.cluster.Router, map[*api.Descriptor]bool{}, map[uint64]bool{}
	for _, entry := range s.registrations {
		if now-entry.startTime < minRenewalAge || isVisited[entry.span] {
			continue
		}
		isVisited[entry.span] = true
		for part := entry.span; part != nil; part = s.findNextPart(part, entry.span) {
			if part = cmp.Or(routes.GetRoute(part.Id).Partition, part); !isListed[part.Id] {
				partitions, isListed[part.Id] = append(partitions, part), true
			}
		}
	}
	return partitions
}

// findNextPart returns the child that follows part inside span, or nil. It fetches a missing one for a
// later round. Until its replicas move, such a child is on the nodes of its parent.
func (s *Session) findNextPart(part, span *api.Descriptor) *api.Descriptor {
	if len(part.End) == 0 || !api.IsBeforeEnd(part.End, span.End) {
		return nil
	}
	c := s.cluster
	next := c.Router.FindCachedSpan(part.End)
	if next == nil && s.isFetchingRoute.CompareAndSwap(false, true) {
		c.Platform.Go(func() {
			defer s.isFetchingRoute.Store(false)
			// The next round repeats a failed lookup.
			_, _ = c.Router.LookupRange(c.Background, part.End, span.End, c.Platform.GetMonotonicTime()+api.IdleTimeout)
		})
	}
	// A route can be newer than the span that the cache has for its keys.
	if next == nil || next.Id == part.Id {
		return nil
	}
	return next
}

// encodeRanges returns api.RenewLease.RangeBounds. Beyond api.MaxLeaseRanges it closes the shortest
// gaps, whose ended transactions then rely on their Release.
func encodeRanges(registrations []*Registration) (distances []uint64) {
	for maxGap := uint64(0); distances == nil || len(distances) > 2*api.MaxLeaseRanges; maxGap = 2*maxGap + 1 {
		distances = distances[:0]
		end := uint64(0)
		for _, entry := range registrations {
			if len(distances) > 0 && entry.number <= end+maxGap {
				distances[len(distances)-1] += entry.number + 1 - end
			} else if distances = append(distances, entry.number-end, 1); len(distances) > 2*api.MaxLeaseRanges {
				break
			}
			end = entry.number + 1
		}
	}
	return distances
}
