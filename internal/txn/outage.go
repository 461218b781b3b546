package txn

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// outageDelay is how long a partition answers no probe before it counts as
	// unavailable. It exceeds a failover.
	outageDelay = abandonedDelay
	// outageRetryDelay is what a client waits before it repeats a read that an
	// unavailable partition blocks.
	outageRetryDelay = 250 * time.Millisecond
)

// outageMonitor tracks the partitions on which unresolved prepared transactions depend.
// Each gets one probe per sweep, which replaces the resolution rounds of all its
// transactions while it is unavailable. See journal/outage.md.
type outageMonitor struct {
	// silenceTimes holds, by partition ID, the time of the first unanswered probe.
	silenceTimes map[uint64]time.Duration
}

func (m *Manager) hasSilentPartition() bool { return len(m.outages.silenceTimes) > 0 }

func (m *Manager) isUnavailable(partitionID uint64) bool {
	silenceTime, isSilent := m.outages.silenceTimes[partitionID]
	return isSilent && m.Loop.Now()-silenceTime >= outageDelay
}

func (m *Manager) listUnavailablePartitions(partitionIDs []uint64) (unavailableIDs []uint64) {
	for _, partitionID := range partitionIDs {
		if m.isUnavailable(partitionID) {
			unavailableIDs = append(unavailableIDs, partitionID)
		}
	}
	return unavailableIDs
}

// listDependencies returns the partitions that can hold up the resolution of c, which has
// had a round. The home may have learned of more than its own record lists.
func (m *Manager) listDependencies(c *context) []uint64 {
	if c.ID.HomePartitionID() == m.id {
		return c.resolution.participants
	}
	return c.participants
}

// findUnavailableParticipant returns a partition that blocks c, if c is prepared and a
// settling round has asked the others.
func (m *Manager) findUnavailableParticipant(c *context) (partitionID uint64, isBlocked bool) {
	if !m.hasSilentPartition() || c.state != statePrepared || !c.hasSettled {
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
func (m *Manager) sweepPrepared(prepared []*context) {
	now, awaitedIDs := m.Loop.Now(), map[uint64]bool{}
	var next *context
	for _, c := range prepared {
		if c.resolution != nil {
			for _, partitionID := range m.listDependencies(c) {
				awaitedIDs[partitionID] = true
			}
		}
		record := m.partition.GetPrepared(c.ID)
		if _, isBlocked := m.findUnavailableParticipant(c); !isBlocked {
			if age := now - record.Time; age >= sweepInterval {
				m.resolvePrepared(c, age >= abandonedDelay)
			}
			continue
		}
		if next == nil || c.resolution.startTime < next.resolution.startTime {
			next = c
		}
	}
	if next != nil {
		m.startRound(next, true, false)
	}
	m.probePartitions(awaitedIDs)
}

// probePartitions asks each of partitionIDs for a leader, and forgets all others.
func (m *Manager) probePartitions(partitionIDs map[uint64]bool) {
	previous := m.outages.silenceTimes
	m.outages.silenceTimes = nil
	for _, partitionID := range slices.Sorted(maps.Keys(partitionIDs)) {
		if partitionID == m.id || !m.replica.IsKnownPartition(partitionID) {
			continue
		}
		if m.outages.silenceTimes == nil {
			m.outages.silenceTimes = map[uint64]time.Duration{}
		}
		silenceTime, isSilent := previous[partitionID]
		if !isSilent {
			silenceTime = m.Loop.Now()
		}
		m.outages.silenceTimes[partitionID] = silenceTime
		m.replica.CallPartition(partitionID, &api.Request{Body: &api.Request_Locate{Locate: &api.Locate{}}}, func(*api.Response) {
			if m.isUnavailable(partitionID) {
				// The next Tick resumes its transactions.
				m.sweepTime = m.Loop.Now() - sweepInterval
			}
			delete(m.outages.silenceTimes, partitionID)
		})
	}
}

// refuseIfBlocked answers a read or pin that would wait for holder, if an unavailable
// partition blocks that. The client repeats the request, and can name the cause.
func (m *Manager) refuseIfBlocked(call Call, holder *context) (isRefused bool) {
	partitionID, isBlocked := m.findUnavailableParticipant(holder)
	if isBlocked {
		call.Respond(&api.Response{Error: &api.Error{
			Code: api.ErrorCode_ERROR_CODE_OVERLOADED, RetryAfterMs: uint32(outageRetryDelay.Milliseconds()), ParticipantUnavailable: true,
			Message: fmt.Sprintf("partition %d is unavailable, so transaction %s stays prepared on partition %d", partitionID, holder.ID, m.id),
		}})
	}
	return isBlocked
}

// refuseIfReadBlocked is refuseIfBlocked for the waiting read of c.
func (m *Manager) refuseIfReadBlocked(c *context) (isRefused bool) {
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
