package sim

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/engine"
	"github.com/handoffdb/handoffdb/internal/harness/history"
)

// outcomeKeyPrefixBytes is the length of 'p', a partition ID and 'o', which
// precede the transaction ID in the engine key of an outcome.
const outcomeKeyPrefixBytes = 10

// observedBatch records the commits that a replica applies.
type observedBatch struct {
	engine.Batch
	cluster *cluster
}

func (e simulatedEngine) NewBatch() engine.Batch {
	return observedBatch{e.Memory.NewBatch(), e.process.cluster}
}

func (b observedBatch) Set(key, value []byte) {
	b.Batch.Set(key, value)
	isOutcome := len(key) == outcomeKeyPrefixBytes+api.TransactionIDBytes && key[0] == 'p' && key[outcomeKeyPrefixBytes-1] == 'o'
	if isOutcome && api.MustUnmarshal(value, &api.Outcome{}).IsCommitted() {
		b.cluster.appliedCommits[api.TransactionID(key[outcomeKeyPrefixBytes:])] = true
	}
}

// resolveExpiredOutcomes adds a last status answer to each transaction whose
// outcome expired before a client learned it. The answer comes from what the
// replicas applied, so that the checker still knows every outcome.
func (c *cluster) resolveExpiredOutcomes(recorded *history.History) {
	// An answer at this time follows all recorded events.
	const lastTick = 1 << 60
	for _, transaction := range recorded.Transactions {
		isExpired := false
		for _, answer := range transaction.Statuses {
			isExpired = isExpired || answer.Outcome == history.OutcomeExpired
		}
		if !isExpired || transaction.Outcome != history.OutcomeUnknown {
			continue
		}
		c.counters["expired_unknown_outcomes"]++
		id, err := api.ParseTransactionID(transaction.ID)
		c.requireSuccess("parse a recorded ID", err)
		answer := history.StatusAnswer{Outcome: history.OutcomeAborted, Returned: lastTick}
		if c.appliedCommits[id] {
			answer.Outcome = history.OutcomeCommitted
		}
		transaction.Statuses = append(transaction.Statuses, answer)
	}
}
