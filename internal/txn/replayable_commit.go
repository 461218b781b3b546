package txn

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/handoffdb/handoffdb/api"
)

// Invariant: a commit never takes effect after a refusal that its client may take as final.
// The connection drops a replay if it can recognize one. Otherwise the refusal is logged first.

// The rate and burst at which a loop logs refusals on an exhausted disk.
const (
	exhaustedRefusalsPerSecond = 50
	exhaustedRefusalBurst      = 1000
)

// fencedCall answers with refusal instead of the logged abort.
type fencedCall struct {
	Call
	refusal *api.Response
}

func (c fencedCall) Respond(response *api.Response) {
	if response != nil {
		response = c.refusal
	}
	c.Call.Respond(response)
}

// shedRequest is shedCall for a call that may be a commit.
func (m *Manager) shedRequest(call Call, reason string) {
	m.sendRefusal(call, m.newShedResponse(reason, minRetryDelay))
}

// sendRefusal answers call, whose transaction has no record, with an ERROR_CODE_OVERLOADED.
func (m *Manager) sendRefusal(call Call, refusal *api.Response) {
	switch request := call.GetRequest(); {
	case !request.Replayable || !mayEndCommit(request.GetCommit(), refusal):
		call.Respond(refusal)
	case m.replica.GetDiskShortage().State == api.DiskState_DISK_STATE_EXHAUSTED && !m.allowExhaustedRefusal():
		// The records of repeated refusals would use up the rest of the reserve. The client resends its commit.
		call.Respond(nil)
	default:
		id := api.TransactionID(request.GetCommit().Header.Id)
		c := m.transactionsByID[id]
		if c == nil {
			c = m.addTransaction(id, 0)
		}
		// The refusal is already counted.
		c.state = stateAborted
		c.addObserver(fencedCall{call, refusal})
		m.logOutcome(c, api.NewLimitOutcome(refusal.Error.Message))
		m.runWoken()
	}
}

func (r *Resources) allowExhaustedRefusal() bool {
	if r.exhaustedRefusals == nil {
		r.exhaustedRefusals = rate.NewLimiter(exhaustedRefusalsPerSecond, exhaustedRefusalBurst)
	}
	return r.exhaustedRefusals.AllowN(time.Unix(0, int64(r.Loop.Now())), 1)
}

// mayEndCommit reports whether a client may report refusal of commit, which can be nil, as final.
func mayEndCommit(commit *api.Commit, refusal *api.Response) bool {
	if commit == nil || commit.ReadOnly {
		return false
	}
	return refusal.Error.DiskFull || commit.IsOneShot()
}
