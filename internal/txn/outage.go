package txn

import (
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

const (
	// outageDelay is how long a partition answers no probe before it counts as
	// unavailable. It exceeds a failover.
	outageDelay = service.AbandonedDelay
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

func (m *Manager) hasSilentPartition() bool { return len(m.outages.probes) > 0 }

// ListSilentPartitions returns the sorted partitions that have left a probe unanswered. The
// result must not be modified.
func (m *Manager) ListSilentPartitions() []uint64 { return m.outages.silentIDs }

func (m *Manager) isUnavailable(partitionID uint64) bool {
	sent, isSilent := m.outages.probes[partitionID]
	return isSilent && m.Loop.Now()-sent.firstTime >= outageDelay
}

func (m *Manager) listUnavailablePartitions(partitionIDs []uint64) (unavailableIDs []uint64) {
	for _, partitionID := range partitionIDs {
		if m.isUnavailable(partitionID) {
			unavailableIDs = append(unavailableIDs, partitionID)
		}
	}
	return unavailableIDs
}

// listDependencies returns the partitions to probe for c, which has had a round. The home may
// have learned of more than its own record lists. Beyond maxProbedParticipantCount, the home
// probes only those whose votes it awaits. Another participant then probes only the home, and
// one participant that the home reports as silent.
func (m *Manager) listDependencies(c *transaction) []uint64 {
	coordinatorID := c.ID.HomePartitionID()
	switch {
	case coordinatorID == m.id && len(c.participants) > maxProbedParticipantCount:
		return c.resolution.awaitedIDs
	case coordinatorID == m.id:
		return c.resolution.participants
	case len(c.participants) <= maxProbedParticipantCount:
		return c.participants
	}
	if reportedIDs := m.outages.reportedIDs[coordinatorID]; len(reportedIDs) > 0 {
		for _, partitionID := range c.participants {
			if _, isReported := slices.BinarySearch(reportedIDs, partitionID); isReported && partitionID != m.id {
				return []uint64{coordinatorID, partitionID}
			}
		}
	}
	return []uint64{coordinatorID}
}

// findUnavailableParticipant returns a partition that blocks c, if c is prepared and a
// settling round has asked the others.
func (m *Manager) findUnavailableParticipant(c *transaction) (partitionID uint64, isBlocked bool) {
	if !m.hasSilentPartition() || c.state != statePrepared || !c.hasForcedOutcome {
		return 0, false
	}
	dependencies := m.listDependencies(c)
	if index := slices.IndexFunc(dependencies, m.isUnavailable); index >= 0 {
		return dependencies[index], true
	}
	return 0, false
}

// sweepPrepared probes the partitions that have left a round unanswered, and starts the
// rounds that are due. Of the blocked transactions only one gets a round, in turn, since
// a lost message may have hidden an abort by a third participant.
func (m *Manager) sweepPrepared(prepared []*transaction) {
	now, awaitedIDs := m.Loop.Now(), map[uint64]bool{}
	var next *transaction
	for _, c := range prepared {
		if c.resolution != nil {
			for _, partitionID := range m.listDependencies(c) {
				awaitedIDs[partitionID] = true
			}
		}
		record := m.partition.Prepared.Get(c.ID)
		if _, isBlocked := m.findUnavailableParticipant(c); !isBlocked {
			if age := now - record.Time; age >= m.getFirstRoundDelay(c) {
				m.resolveInSweep(c, m.isAbandoned(c, age))
			}
			continue
		}
		c.resumeSnapshotWaiters()
		if next == nil || c.resolution.startTime < next.resolution.startTime {
			next = c
		}
	}
	if next != nil && m.allowNextRound(next) {
		m.startRound(next, true, false)
	}
	m.probePartitions(awaitedIDs)
}

// resolveInSweep is resolvePrepared within the loop's budget. The budget covers the rounds that
// the home's announcement usually makes needless, and for which no request waits.
func (m *Manager) resolveInSweep(c *transaction, forcesOutcome bool) {
	isNeeded := c.ID.HomePartitionID() == m.id || c.hasAbortReport || c.HasDependents() || len(c.snapshotWaiters) > 0
	if isNeeded || len(c.participants) <= maxProbedParticipantCount {
		m.resolvePrepared(c, forcesOutcome)
		return
	}
	if m.sweepRounds == nil {
		m.sweepRounds = rate.NewLimiter(maxSweepRoundRate, maxSweepRoundRate/2)
	}
	now, last := time.Time{}.Add(m.Loop.Now()), c.resolution
	if m.sweepRounds.TokensAt(now) < 1 {
		return
	}
	if m.resolvePrepared(c, forcesOutcome); c.resolution != last {
		m.sweepRounds.AllowN(now, 1)
		c.resolution.isBudgeted = true
	}
}

// resolveOnLoop starts a round for each participant of id on this loop, outside the budget. It follows
// a budgeted round that has found the outcome, which the home has therefore not announced. A home
// without a prepare record never does, since it does not know the participants.
func (r *Resources) resolveOnLoop(id api.TransactionID) {
	for _, m := range r.busyManagers.Members() {
		if c := m.transactionsByID[id]; c != nil && c.state == statePrepared && !m.leader.IsFrozen() {
			m.resolvePrepared(c, true)
		}
	}
}

// getFirstRoundDelay returns how long c is prepared before a sweep resolves it. The home announces
// what it resolves, so the many other participants of a wide transaction ask only to settle it.
func (m *Manager) getFirstRoundDelay(c *transaction) time.Duration {
	if len(c.participants) >= wideParticipantCount && c.ID.HomePartitionID() != m.id {
		return service.AbandonedDelay
	}
	return service.SweepInterval
}

// probePartitions asks each of partitionIDs for a leader, and forgets all others.
func (m *Manager) probePartitions(partitionIDs map[uint64]bool) {
	now, previous := m.Loop.Now(), m.outages
	if m.outages = (outageMonitor{}); len(partitionIDs) == 0 {
		return
	}
	m.outages.probes, m.outages.reportedIDs = map[uint64]probe{}, map[uint64][]uint64{}
	for _, partitionID := range slices.Sorted(maps.Keys(partitionIDs)) {
		if partitionID == m.id || !m.cluster.IsKnownPartition(partitionID) {
			continue
		}
		sent, isSilent := previous.probes[partitionID]
		if isSilent {
			m.outages.silentIDs = append(m.outages.silentIDs, partitionID)
		} else {
			sent.firstTime = now
		}
		if !isSilent || m.probePacer.AllowRetry(now, sent.lastTime) {
			sent.lastTime = now
			m.sendProbe(partitionID)
		}
		m.outages.probes[partitionID], m.outages.reportedIDs[partitionID] = sent, previous.reportedIDs[partitionID]
	}
}

func (m *Manager) sendProbe(partitionID uint64) {
	m.peers.CallPartition(partitionID, &api.Request{Body: &api.Request_Locate{Locate: &api.Locate{}}}, func(response *api.Response) {
		if _, isAwaited := m.outages.probes[partitionID]; !isAwaited {
			return
		}
		if m.isUnavailable(partitionID) {
			// The next Tick resumes its transactions.
			m.sweepTime = m.Loop.Now() - service.SweepInterval
		}
		delete(m.outages.probes, partitionID)
		m.outages.reportedIDs[partitionID] = response.GetSilentPartitionIds()
	})
}

// refuseIfBlocked answers a read or pin that would wait for holder, if an unavailable
// partition blocks that. The client repeats the request, and can name the cause.
func (m *Manager) refuseIfBlocked(call Call, holder *transaction) (isRefused bool) {
	partitionID, isBlocked := m.findUnavailableParticipant(holder)
	if isBlocked {
		call.Respond(service.NewOutageResponse("partition %d is unavailable, so transaction %s stays prepared on partition %d", partitionID, holder.ID, m.id))
	}
	return isBlocked
}

// refuseIfReadBlocked is refuseIfBlocked for the waiting read of c.
func (m *Manager) refuseIfReadBlocked(c *transaction) (isRefused bool) {
	if !m.hasSilentPartition() {
		return false
	}
	for holder := range m.locks.ListBlockers(&c.Owner) {
		if m.refuseIfBlocked(c.call, holder.Value) {
			return true
		}
	}
	return false
}
