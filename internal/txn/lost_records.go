package txn

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// After an operator has accepted the loss of a partition's data, the absence of an earlier
// transaction's record there proves nothing. It may have been acknowledged as committed,
// or as aborted. A participant that is still prepared discards its writes, so that the
// transaction is lost as a whole, and logs an outcome that does not claim an abort.

// precedesLoss reports whether this partition may have lost a record of id.
func (m *Manager) precedesLoss(id api.TransactionID) bool {
	return id.StartTime() < m.partition.State.LostBefore
}

// lacksResumptionTag reports whether this partition is the home of id and has had a loss, of which
// the client did not know at the start. Its clock may be ahead, so precedesLoss can miss such an ID.
func (m *Manager) lacksResumptionTag(id api.TransactionID) bool {
	state := m.partition.State
	return state.LostBefore != 0 && id.HomePartitionID() == m.id && !m.ClusterTag.DeriveForResumption(state.Partition.GetResumptionCount()).Matches(id)
}

// NeedsResumedRoute reports whether the sender of request needs the partition's route to tag its next IDs.
// A pin needs it too: it has no key by which a leader could notice the range of a discarded split.
func (m *Manager) NeedsResumedRoute(request *api.Request) bool {
	if m.partition.State.LostBefore == 0 {
		return false
	}
	if request.GetPin() != nil {
		return true
	}
	id := getHeader(request).GetId()
	if status := request.GetStatus(); status != nil {
		id = status.TransactionId
	}
	return len(id) == api.TransactionIDBytes && m.lacksResumptionTag(api.TransactionID(id))
}

// mayHaveLostRecord reports whether the transaction of status may have begun before the loss, although
// its start time follows that. It has no record, and c is its context or nil. At the home,
// refuseIfCommitMayBeLost has checked the requests of c.
func (m *Manager) mayHaveLostRecord(status *api.Status, c *transaction) bool {
	if status.Prepared {
		return status.PrepareTimestamp > 0 && status.PrepareTimestamp < m.partition.State.LostBefore
	}
	return c == nil && m.lacksResumptionTag(api.TransactionID(status.TransactionId))
}

// refuseIfRecordMayBeLost handles a settling query if mayHaveLostRecord holds. Its refusal claims no abort.
func (m *Manager) refuseIfRecordMayBeLost(call Call, id api.TransactionID, c *transaction) (isRefused bool) {
	if isRefused = m.mayHaveLostRecord(call.GetRequest().GetStatus(), c); isRefused {
		if c == nil {
			c = m.addTransaction(id, 0)
		}
		c.addObserver(call)
		m.logOutcome(c, api.NewLostOutcome(nil))
	}
	return isRefused
}

// refuseIfCommitMayBeLost ends c, whose start time follows the loss, if an earlier copy of its
// commit may precede the loss. A detached commit has no age, so its home judges it by the tag. Its
// other participants get it only with an epoch, or after the home has reported it as undecided.
func (m *Manager) refuseIfCommitMayBeLost(c *transaction) (isRefused bool) {
	ageMs, lostBefore := c.call.GetRequest().FirstCopyAgeMs, m.partition.State.LostBefore
	if ageMs == 0 || lostBefore == 0 {
		return false
	}
	isRefused = m.ClusterTag != 0 && m.lacksResumptionTag(c.ID)
	if ageMs != api.UnknownCopyAgeMs {
		age := m.getFirstCopyAge(c.call)
		// This node's wall clock may be ahead. Without the tag, only LoadTime then proves that the first copy follows the loss.
		isRefused = m.Loop.Now()-age < m.partition.LoadTime && (isRefused || m.Runtime.GetWallTime()-int64(age) < lostBefore)
	}
	if isRefused {
		m.logOutcome(c, api.NewLostOutcome(nil))
	}
	return isRefused
}

// getFirstCopyAge returns the least time that has passed since the first copy of a commit was sent.
func (m *Manager) getFirstCopyAge(call Call) time.Duration {
	age := m.Loop.Now() - call.GetArrivalTime()
	if ageMs := call.GetRequest().FirstCopyAgeMs; ageMs != api.UnknownCopyAgeMs {
		age += time.Duration(ageMs) * time.Millisecond
	}
	return age
}

// refuseIfVoteMayBeLost aborts c if its client may hold another participant's vote from before
// that one's loss. With this partition's vote, the client would commit the remaining part. The
// abort is definite, since this partition has lost no record of c.
func (m *Manager) refuseIfVoteMayBeLost(c *transaction, participants []uint64) (isRefused bool) {
	isRefused = slices.ContainsFunc(participants, func(partitionID uint64) bool {
		if partitionID == m.id {
			return false
		}
		lossTime := m.replica.GetLossTime(partitionID)
		if lossTime == 0 {
			return false
		}
		// The client's clock may be ahead. This node's tells nothing while it is behind lossTime.
		sinceLoss := time.Duration(m.Runtime.GetWallTime() - lossTime)
		return c.ID.StartTime() < lossTime || sinceLoss >= 0 && sinceLoss < m.getFirstCopyAge(c.call)
	})
	if isRefused {
		m.logOutcome(c, api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_SETTLED))
	}
	return isRefused
}

// countLostRecord handles the answer of a partition that may have lost its record. The
// home still awaits the other participants, one of which may know the outcome.
func (m *Manager) countLostRecord(c *transaction, round *resolution) {
	if c.ID.HomePartitionID() != m.id {
		m.logOutcome(c, api.NewLostOutcome(c.participants))
		return
	}
	round.hasLostRecord = true
	m.countPrepared(c, round, &api.Outcome{})
}

// handleResolveAbsent lets the next rounds count the records of absent partitions as lost.
// A missing route alone proves nothing to a partition that has lost no data.
func (m *Manager) handleResolveAbsent(call Call, request *api.ResolveAbsent) {
	m.absentIDs = request.GetPartitionIds()
	var unknownIDs []uint64
	for _, c := range m.transactions.Members() {
		if c.state != statePrepared {
			continue
		}
		awaitedIDs := append([]uint64{c.ID.HomePartitionID()}, c.participants...)
		if c.resolution != nil {
			awaitedIDs = append(awaitedIDs, c.resolution.participants...)
		}
		unknownIDs = append(unknownIDs, m.listUnknownPartitions(awaitedIDs)...)
	}
	slices.Sort(unknownIDs)
	call.Respond(&api.Response{UnknownPartitionIds: slices.Compact(unknownIDs)})
}
