package txnclient

import (
	"sync"

	"github.com/handoffdb/handoffdb/api"
)

// maxUnansweredCount bounds each generation of UnansweredStatements to about 1 MiB.
const maxUnansweredCount = 1 << 14

// UnansweredStatements holds the detached statements that a client has sent without reaching a result.
// Their requests may have missed the home, so that no partition would notice a caller that omits one.
type UnansweredStatements struct {
	mutex sync.Mutex
	// generations holds sequence numbers by transaction, the newer generation first.
	generations [2]map[api.TransactionID]uint64
}

// IsOmitted reports whether a call omits the unanswered statement of id. tokenSequence is that of the
// call's token, and callSequence that of its requests.
func (u *UnansweredStatements) IsOmitted(id api.TransactionID, tokenSequence, callSequence uint64) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	unanswered := max(u.generations[0][id], u.generations[1][id])
	followsToken := unanswered>>api.StatementNumberShift == tokenSequence>>api.StatementNumberShift+1
	return followsToken && unanswered != callSequence || api.AreStatementsInConflict(unanswered, tokenSequence)
}

// AddStatement must precede the first request of a statement.
func (u *UnansweredStatements) AddStatement(id api.TransactionID, sequence uint64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.generations[0] == nil || len(u.generations[0]) == maxUnansweredCount {
		u.generations[0], u.generations[1] = map[api.TransactionID]uint64{}, u.generations[0]
	}
	u.generations[0][id] = max(u.generations[0][id], sequence)
}

// RemoveStatement records that the statements of id up to sequence have a result.
func (u *UnansweredStatements) RemoveStatement(id api.TransactionID, sequence uint64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, sequencesByID := range u.generations {
		if sequencesByID[id] <= sequence {
			delete(sequencesByID, id)
		}
	}
}
