package sim

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/engine"
	"github.com/handoffdb/handoffdb/internal/harness/history"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// observedBatch records the commits that a replica applies.
type observedBatch struct {
	engine.Batch
	cluster *cluster
}

func (e simulatedEngine) NewBatch() engine.Batch {
	return observedBatch{chargedBatch{e.Memory.NewBatch(), e.process}, e.process.cluster}
}

func (b observedBatch) Set(key, value []byte) {
	b.Batch.Set(key, value)
	if !storage.IsOutcomeKey(key) {
		return
	}
	for id, outcome := range storage.DecodeOutcomes(key, value) {
		if outcome.IsCommitted() {
			b.cluster.appliedCommits[id] = true
		}
	}
}

// listOutcomeRows returns the outcomes that a replica reports for ids, in their order.
func listOutcomeRows(source engine.Engine, partitionID uint64, ids []api.TransactionID) (rows [][2]string) {
	if len(ids) == 0 {
		return nil
	}
	slices.SortFunc(ids, func(a, b api.TransactionID) int { return slices.Compare(a[:], b[:]) })
	replica := storage.NewStore(source, 0).Load(partitionID, 0)
	for _, id := range slices.Compact(ids) {
		if outcome := replica.GetOutcome(id); outcome != nil {
			rows = append(rows, [2]string{"outcome " + id.String(), string(api.MustMarshal(outcome))})
		}
	}
	return rows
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
