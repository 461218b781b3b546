package txn

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// After an operator has accepted the loss of a partition's data, the absence of an earlier
// transaction's record there proves nothing. It may have been acknowledged as committed,
// or as aborted. A participant that is still prepared discards its writes, so that the
// transaction is lost as a whole, and logs an outcome that does not claim an abort.

// precedesLoss reports whether the latest loss has expired id. A later start time proves nothing.
func (m *Manager) precedesLoss(id api.TransactionID) bool {
	return id.StartTime() < m.partition.State.LostBefore
}

// lacksResumptionTag reports whether this partition is the home of id and has had a loss, of which
// the client did not know at the start. Its clock may be ahead, so precedesLoss can miss such an ID.
func (m *Manager) lacksResumptionTag(id api.TransactionID) bool {
	state := m.partition.State
	return state.LostBefore != 0 && id.HomePartitionID() == m.id && !m.ClusterTag.DeriveForResumption(state.Partition.GetResumptionCount()).Matches(id)
}

// NeedsResumedRoute reports whether the sender of request needs the partition's route for its tags and loss counts.
// A pin needs it too: it has no key by which a leader could notice the range of a discarded split.
func (m *Manager) NeedsResumedRoute(request *api.Request) bool {
	if m.partition.State.LostBefore == 0 {
		return false
	}
	if request.GetPin() != nil {
		return true
	}
	lacksTag := func(id []byte) bool {
		return len(id) == api.TransactionIDBytes && m.lacksResumptionTag(api.TransactionID(id))
	}
	if header := getHeader(request); header != nil {
		return m.isLossCountStale(header.LossCount) || lacksTag(header.Id)
	}
	return lacksTag(request.GetStatus().GetTransactionId())
}

// refuseIfRecordMayBeLost handles a settling query if mayHaveLostRecord holds. Its refusal claims no abort.
func (m *Manager) refuseIfRecordMayBeLost(call Call, id api.TransactionID, c *transaction) (isRefused bool) {
	if isRefused = m.mayHaveLostRecord(call.GetRequest().GetStatus()); isRefused {
		if c == nil {
			c = m.addTransaction(id, 0)
		}
		c.addObserver(call)
		m.logOutcome(c, api.NewLostOutcome(nil))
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
