package txn

import (
	"github.com/handoffdb/handoffdb/api"
)

// maxStaleRouteCount keeps a refusal within a page, even with range bounds of the maximum length.
const maxStaleRouteCount = 64

// abortStaleSpill keeps a statement with a stale loss count out of the log, since a spill ends with a logged outcome.
func (m *Manager) abortStaleSpill(c *transaction, header *api.TransactionHeader) (isAborted bool) {
	if isAborted = m.records.HasStaleLossCount(header); isAborted {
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

// refuseIfVoteMayBeLost aborts c if its client may hold a lost vote. The abort is definite, since this partition has lost
// no record of c. Its answer has the routes that the client needs for the next attempt.
func (m *Manager) refuseIfVoteMayBeLost(c *transaction, commit *api.Commit) (isRefused bool) {
	staleRoutes := m.records.ListStaleRoutes(c.call)
	if isRefused = len(staleRoutes) > 0; isRefused {
		c.addObserver(routedCall{m.takeCall(c), &api.Routes{Routes: staleRoutes[:min(len(staleRoutes), maxStaleRouteCount)]}})
		m.logOutcome(c, api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_SETTLED))
	}
	return isRefused
}

// refuseIfCommitMayBeLost refuses the call of c if another copy of its commit may precede this partition's loss.
func (m *Manager) refuseIfCommitMayBeLost(c *transaction) (isRefused bool) {
	switch {
	case !m.records.MayHaveLostCommit(c.call, c.ID):
		return false
	case c.call.GetRequest().FirstCopyAgeMs == 0 && c.ID.HomePartitionID() != m.id:
		// No rerun succeeds, so the client must learn the reason. It gets the outcome from the coordinator.
		m.respond(c, api.NewErrorResponse(api.ErrorCode_ERROR_CODE_INVALID,
			"partition %d has had an accepted loss of data, so a client of format version 3 can use it only as a transaction's first partition: rebuild the program", m.id))
	default:
		m.logOutcome(c, api.NewLostOutcome(nil))
	}
	return true
}

// NeedsResumedRoute calls that of records.View.
func (m *Manager) NeedsResumedRoute(request *api.Request) bool {
	return m.records.NeedsResumedRoute(request)
}
