package txn

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

// Loss counts (api.Descriptor.GetLossCount) order a transaction against the accepted losses of
// its participants, without a clock. The client fixes each count before its first commit request.
// A count is stale if it is below the partition's current one. This file enforces the invariants:
//
//  1. A partition logs nothing for a request with a stale count. It may have lost a record that
//     a second execution would contradict.
//  2. A partition does not prepare a commit with a stale count of another participant. The client
//     may hold that one's lost vote, and would commit the remaining part.
//  3. A missing record proves an abort only to a query whose count is not stale.
//  4. A vote decides only for a copy of the commit with the counts of the prepare record.

// maxStaleRouteCount keeps a refusal within a page, even with range bounds of the maximum length.
const maxStaleRouteCount = 64

func (m *Manager) isLossCountStale(count uint64) bool {
	return count < m.partition.State.Partition.GetLossCount()
}

func (m *Manager) hasStaleLossCount(header *api.TransactionHeader) bool {
	return header.HasLossCounts && m.isLossCountStale(header.LossCount)
}

// rejectStaleLossCount enforces invariant 1 for a request without a record. It admits a statement
// that precedes the commit, whose answer gives the client the current count.
func (m *Manager) rejectStaleLossCount(call Call, header *api.TransactionHeader) (isRejected bool) {
	request := call.GetRequest()
	if isRejected = m.hasStaleLossCount(header) && (request.GetCommit() != nil || request.FirstCopyAgeMs != 0); isRejected {
		call.Respond(&api.Response{Outcome: api.NewLostOutcome(nil), HasStaleLossCount: true})
	}
	return isRejected
}

// abortStaleSpill enforces invariant 1 for an admitted statement, since a spill ends with a logged outcome.
func (m *Manager) abortStaleSpill(c *transaction, header *api.TransactionHeader) (isAborted bool) {
	if isAborted = m.hasStaleLossCount(header); isAborted {
		m.abort(c, api.AbortCause_ABORT_CAUSE_CONTEXT_LOST)
	}
	return isAborted
}

// routedCall adds routes to its response.
type routedCall struct {
	Call
	routes *api.Routes
}

func (c routedCall) Respond(response *api.Response) {
	if response != nil {
		response.Routes = c.routes
	}
	c.Call.Respond(response)
}

// refuseIfVoteMayBeLost enforces invariant 2. The abort is definite, since this partition has lost
// no record of c. Its answer has the routes that the client needs for the next attempt.
func (m *Manager) refuseIfVoteMayBeLost(c *transaction, commit *api.Commit) (isRefused bool) {
	var staleRoutes []*api.Route
	for index, partitionID := range commit.Participants {
		if partitionID == m.id {
			continue
		}
		route := m.GetRoute(partitionID)
		lostBefore := route.GetPartition().GetLostBefore()
		if lostBefore == 0 {
			continue
		}
		isStale := api.GetLossCountAt(commit, index) < route.Partition.GetLossCount()
		if !commit.Header.HasLossCounts {
			isStale = m.isFirstCopyBefore(c.call, lostBefore)
		}
		// An earlier start time has expired on that participant.
		if isStale || c.ID.StartTime() < lostBefore {
			staleRoutes = append(staleRoutes, route)
		}
	}
	if isRefused = len(staleRoutes) > 0; isRefused {
		c.addObserver(routedCall{m.takeCall(c), &api.Routes{Routes: staleRoutes[:min(len(staleRoutes), maxStaleRouteCount)]}})
		m.logOutcome(c, api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_SETTLED))
	}
	return isRefused
}

// mayHaveLostRecord enforces invariant 3. A client's query has only the ID, whose tag stands for the count.
func (m *Manager) mayHaveLostRecord(status *api.Status) bool {
	switch {
	case status.LossCount != nil:
		return m.isLossCountStale(*status.LossCount)
	case status.Prepared:
		return m.isPreparedBeforeLoss(status)
	}
	return m.lacksResumptionTag(api.TransactionID(status.TransactionId))
}

// hasOtherLossCounts enforces invariant 4 for prepared transaction c.
func (m *Manager) hasOtherLossCounts(c *transaction, commit *api.Commit) bool {
	record := m.partition.Prepared.Get(c.ID).Record
	if len(record.LossCounts)+len(commit.LossCounts) == 0 || !commit.Header.HasLossCounts || !m.cluster.IsActive(format.LossCounts) {
		return false
	}
	for index, partitionID := range record.Participants {
		if commitIndex := slices.Index(commit.Participants, partitionID); commitIndex >= 0 && api.GetLossCountAt(commit, commitIndex) != api.GetLossCountAt(record, index) {
			return true
		}
	}
	return false
}

// listLoggedLossCounts returns the counts for the prepare record of commit. Those of the directory
// replace the missing ones of an earlier client, whose commit has passed the checks of copy_age.go.
func (m *Manager) listLoggedLossCounts(commit *api.Commit) []uint64 {
	counts := commit.LossCounts
	if !commit.Header.HasLossCounts {
		counts = api.CollectLossCounts(len(commit.Participants), func(index int) uint64 {
			return m.GetRoute(commit.Participants[index]).GetPartition().GetLossCount()
		})
	}
	if len(counts) == 0 || !m.cluster.IsActive(format.LossCounts) {
		return nil
	}
	return counts
}

// mayHaveLostOutcome reports whether the prepare record of c has survived a loss of this partition.
func (m *Manager) mayHaveLostOutcome(c *transaction) bool {
	return m.precedesLoss(c.ID) ||
		m.cluster.IsActive(format.LossCounts) && m.isLossCountStale(api.FindLossCount(m.partition.Prepared.Get(c.ID).Record, m.id))
}
