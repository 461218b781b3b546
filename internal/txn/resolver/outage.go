package resolver

import (
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

const (
	// OutageDelay is how long a partition answers no probe before it counts as
	// unavailable. It exceeds a failover.
	OutageDelay = service.AbandonedDelay
	// maxProbedParticipantCount bounds the participants of a transaction that all probe each
	// other, since those probes are quadratic in their number.
	maxProbedParticipantCount = 4
	// wideParticipantCount is the number of participants from which rounds are less frequent.
	wideParticipantCount = 128
	// maxSweepRoundRate is the budget of resolveInSweep, in rounds per second and event loop.
	maxSweepRoundRate = 128
)

// outageMonitor tracks the partitions on which unresolved prepared transactions depend.
// Each gets one probe per sweep, which replaces the resolution rounds of all its
// transactions while it is unavailable. See journal/outage.md.
type outageMonitor struct {
	// probes holds, by partition ID, those that are unanswered.
	probes map[uint64]probe
	// silentIDs are the sorted partitions whose probes from before the last sweep were unanswered at it.
	silentIDs []uint64
	// reportedIDs holds the silentIDs of the probed partitions, by partition ID.
	reportedIDs map[uint64][]uint64
}

// probe holds the times of the first and the last unanswered probe of one partition.
type probe struct{ firstTime, lastTime time.Duration }

// HasSilentPartition is false if RefuseIfBlocked would refuse nothing.
func (s *Service) HasSilentPartition() bool { return len(s.outages.probes) > 0 }

// ListSilentPartitions returns the sorted partitions that have left a probe unanswered. The
// result must not be modified.
func (s *Service) ListSilentPartitions() []uint64 { return s.outages.silentIDs }

func (s *Service) isUnavailable(partitionID uint64) bool {
	sent, isSilent := s.outages.probes[partitionID]
	return isSilent && s.leader.Loop.Now()-sent.firstTime >= OutageDelay
}

// ListUnavailablePartitions returns those of partitionIDs that have been silent for OutageDelay.
func (s *Service) ListUnavailablePartitions(partitionIDs []uint64) (unavailableIDs []uint64) {
	for _, partitionID := range partitionIDs {
		if s.isUnavailable(partitionID) {
			unavailableIDs = append(unavailableIDs, partitionID)
		}
	}
	return unavailableIDs
}

// listDependencies returns the partitions to probe for r, which has had a round. The coordinator may
// have learned of more than its own record lists. Beyond maxProbedParticipantCount, the coordinator
// probes only those whose votes it awaits. Another participant then probes only the coordinator, and
// one participant that the coordinator reports as silent.
func (s *Service) listDependencies(r *Record) []uint64 {
	coordinatorID := r.ID.HomePartitionID()
	switch {
	case coordinatorID == s.leader.PartitionID && len(r.Participants) > maxProbedParticipantCount:
		return r.lastRound.awaitedIDs
	case coordinatorID == s.leader.PartitionID:
		return r.lastRound.participants
	case len(r.Participants) <= maxProbedParticipantCount:
		return r.Participants
	}
	if reportedIDs := s.outages.reportedIDs[coordinatorID]; len(reportedIDs) > 0 {
		for _, partitionID := range r.Participants {
			if _, isReported := slices.BinarySearch(reportedIDs, partitionID); isReported && partitionID != s.leader.PartitionID {
				return []uint64{coordinatorID, partitionID}
			}
		}
	}
	return []uint64{coordinatorID}
}

// findUnavailableParticipant returns a partition that blocks r, if r is prepared and a
// forcing round has asked the others.
func (s *Service) findUnavailableParticipant(r *Record) (partitionID uint64, isBlocked bool) {
	if !s.HasSilentPartition() || !r.Owner.IsPrepared() || !r.hasForcedOutcome {
		return 0, false
	}
	dependencies := s.listDependencies(r)
	if index := slices.IndexFunc(dependencies, s.isUnavailable); index >= 0 {
		return dependencies[index], true
	}
	return 0, false
}

// SweepPrepared probes the partitions that have left a round unanswered, and starts the
// rounds that are due. Of the blocked transactions only one gets a round, in turn, since
// a lost message may have hidden an abort by a third participant.
func (s *Service) SweepPrepared(prepared []*Record) {
	now, awaitedIDs := s.leader.Loop.Now(), map[uint64]bool{}
	var next *Record
	for _, r := range prepared {
		if r.lastRound != nil {
			for _, partitionID := range s.listDependencies(r) {
				awaitedIDs[partitionID] = true
			}
		}
		record := s.leader.Partition.Prepared.Get(r.ID)
		if _, isBlocked := s.findUnavailableParticipant(r); !isBlocked {
			if age := now - record.Time; age >= s.getFirstRoundDelay(r) {
				s.resolveInSweep(r, age >= service.AbandonedDelay || s.transactions.HasLostLease(r))
			}
			continue
		}
		r.Owner.ResumeSnapshotWaiters()
		if next == nil || r.lastRound.startTime < next.lastRound.startTime {
			next = r
		}
	}
	if next != nil && s.allowNextRound(next) {
		s.startRound(next, true, false)
	}
	s.probePartitions(awaitedIDs)
	s.sweepSubscriptions()
}

// resolveInSweep is ResolvePrepared within the loop's budget. The budget covers the rounds that
// the coordinator's announcement usually makes needless, and for which no request waits.
func (s *Service) resolveInSweep(r *Record, forcesOutcome bool) {
	isNeeded := r.ID.HomePartitionID() == s.leader.PartitionID || r.hasAbortReport || r.Owner.IsAwaited()
	if isNeeded || len(r.Participants) <= maxProbedParticipantCount {
		s.ResolvePrepared(r, forcesOutcome)
		return
	}
	if s.limits.sweepRounds == nil {
		s.limits.sweepRounds = rate.NewLimiter(maxSweepRoundRate, maxSweepRoundRate/2)
	}
	now, last := time.Time{}.Add(s.leader.Loop.Now()), r.lastRound
	if s.limits.sweepRounds.TokensAt(now) < 1 {
		return
	}
	if s.ResolvePrepared(r, forcesOutcome); r.lastRound != last {
		s.limits.sweepRounds.AllowN(now, 1)
		r.lastRound.isBudgeted = true
	}
}

// getFirstRoundDelay returns how long r is prepared before a sweep resolves it. The coordinator announces
// what it resolves, so the many other participants of a wide transaction ask only to force its outcome.
// A live client sends the outcome itself, and after a stall the rounds would delay thousands of those.
func (s *Service) getFirstRoundDelay(r *Record) time.Duration {
	isDriven := r.Owner.GetLeaseKey().HasSession() && !r.hasAbortReport && !r.Owner.IsAwaited() && !s.transactions.HasLostLease(r)
	if isDriven || len(r.Participants) >= wideParticipantCount && r.ID.HomePartitionID() != s.leader.PartitionID {
		return service.AbandonedDelay
	}
	return service.SweepInterval
}

// probePartitions asks each of partitionIDs for a leader, and forgets all others.
func (s *Service) probePartitions(partitionIDs map[uint64]bool) {
	now, previous := s.leader.Loop.Now(), s.outages
	if s.outages = (outageMonitor{}); len(partitionIDs) == 0 {
		return
	}
	s.outages.probes, s.outages.reportedIDs = map[uint64]probe{}, map[uint64][]uint64{}
	for _, partitionID := range slices.Sorted(maps.Keys(partitionIDs)) {
		if partitionID == s.leader.PartitionID || !s.cluster.IsKnownPartition(partitionID) {
			continue
		}
		sent, isSilent := previous.probes[partitionID]
		if isSilent {
			s.outages.silentIDs = append(s.outages.silentIDs, partitionID)
		} else {
			sent.firstTime = now
		}
		if !isSilent || s.limits.probePacer.AllowRetry(now, sent.lastTime) {
			sent.lastTime = now
			s.sendProbe(partitionID)
		}
		s.outages.probes[partitionID], s.outages.reportedIDs[partitionID] = sent, previous.reportedIDs[partitionID]
	}
}

func (s *Service) sendProbe(partitionID uint64) {
	s.peers.CallPartition(partitionID, &api.Request{Body: &api.Request_Locate{Locate: &api.Locate{}}}, func(response *api.Response) {
		if _, isAwaited := s.outages.probes[partitionID]; !isAwaited {
			return
		}
		if s.isUnavailable(partitionID) {
			// The next Tick resumes its transactions.
			s.leader.RequestSweep()
		}
		delete(s.outages.probes, partitionID)
		s.outages.reportedIDs[partitionID] = response.GetSilentPartitionIds()
	})
}

// RefuseIfBlocked answers a read or pin that would wait for holder, if an unavailable
// partition blocks that. The client repeats the request, and can name the cause.
func (s *Service) RefuseIfBlocked(call service.Call, holder *Record) (isRefused bool) {
	partitionID, isBlocked := s.findUnavailableParticipant(holder)
	if isBlocked {
		call.Respond(service.NewOutageResponse("partition %d is unavailable, so transaction %s stays prepared on partition %d", partitionID, holder.ID, s.leader.PartitionID))
	}
	return isBlocked
}

// ListUnknownPartitions returns those of partitionIDs for which the node has no route.
func (s *Service) ListUnknownPartitions(partitionIDs []uint64) (unknownIDs []uint64) {
	for _, partitionID := range partitionIDs {
		if partitionID != s.leader.PartitionID && !s.cluster.IsKnownPartition(partitionID) {
			unknownIDs = append(unknownIDs, partitionID)
		}
	}
	return unknownIDs
}
