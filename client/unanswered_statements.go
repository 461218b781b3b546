package client

import (
	"sync"

	"github.com/handoffdb/handoffdb/api"
)

// maxUnansweredCount bounds each generation of unansweredStatements to about 1 MiB.
const maxUnansweredCount = 1 << 14

var errStatementChanged = &InvalidError{"an earlier statement of the transaction is unanswered, and this call neither repeats nor includes it"}

// unansweredStatements holds the detached statements that this Client has sent without reaching a result.
// Their requests may have missed the home, so that no partition would notice a caller that omits one.
type unansweredStatements struct {
	mutex sync.Mutex
	// generations holds sequence numbers by transaction, the newer generation first.
	generations [2]map[TransactionID]uint64
}

// isOmitted reports whether a call omits the unanswered statement of id. tokenSequence is that of the
// call's token, and callSequence that of its requests.
func (u *unansweredStatements) isOmitted(id TransactionID, tokenSequence, callSequence uint64) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	unanswered := max(u.generations[0][id], u.generations[1][id])
	followsToken := unanswered>>api.StatementNumberShift == tokenSequence>>api.StatementNumberShift+1
	return followsToken && unanswered != callSequence || api.AreStatementsInConflict(unanswered, tokenSequence)
}

func (u *unansweredStatements) addStatement(id TransactionID, sequence uint64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.generations[0] == nil || len(u.generations[0]) == maxUnansweredCount {
		u.generations[0], u.generations[1] = map[TransactionID]uint64{}, u.generations[0]
	}
	u.generations[0][id] = max(u.generations[0][id], sequence)
}

func (u *unansweredStatements) removeStatement(id TransactionID, sequence uint64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, sequencesByID := range u.generations {
		if sequencesByID[id] <= sequence {
			delete(sequencesByID, id)
		}
	}
}
