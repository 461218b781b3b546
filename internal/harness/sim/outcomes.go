package sim

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/harness/history"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// observedBatch records the commits that a replica applies.
type observedBatch struct {
	engine.Batch
	cluster *Cluster
}

func (e simulatedEngine) NewBatch() engine.Batch {
	return observedBatch{chargedBatch{e.Memory.NewBatch(), e.process}, e.process.Cluster}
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

type storedOutcome struct {
	id      api.TransactionID
	outcome *api.Outcome
}

// listOutcomeRows returns the outcomes that a replica reports for stored, in ID order. It
// fails if a lookup misses or contradicts one that is not purged.
func listOutcomeRows(source engine.Engine, partitionID uint64, stored []storedOutcome) (rows [][2]string, err error) {
	if len(stored) == 0 {
		return nil, nil
	}
	slices.SortFunc(stored, func(a, b storedOutcome) int { return slices.Compare(a.id[:], b.id[:]) })
	replica := storage.NewStore(source, 0).Load(partitionID, 0)
	for _, expected := range stored {
		actual := replica.Outcomes.Get(expected.id)
		if actual == nil && expected.id.StartTime() < replica.State.PurgedBefore {
			continue
		}
		if !proto.Equal(actual, expected.outcome) {
			return nil, fmt.Errorf("the outcome of %s is {%v}, expected the stored {%v}", expected.id, actual, expected.outcome)
		}
		rows = append(rows, [2]string{"outcome " + expected.id.String(), string(api.MustMarshal(actual))})
	}
	return slices.Compact(rows), nil
}

// resolveExpiredOutcomes adds a last status answer to each transaction whose
// outcome expired before a client learned it. The answer comes from what the
// replicas applied, so that the checker still knows every outcome.
func (c *Cluster) resolveExpiredOutcomes(recorded *history.History) {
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
		c.Counters["expired_unknown_outcomes"]++
		id, err := api.ParseTransactionID(transaction.ID)
		c.RequireSuccess("parse a recorded ID", err)
		answer := history.StatusAnswer{Outcome: history.OutcomeAborted, Returned: lastTick}
		if c.appliedCommits[id] {
			answer.Outcome = history.OutcomeCommitted
		}
		transaction.Statuses = append(transaction.Statuses, answer)
	}
}
