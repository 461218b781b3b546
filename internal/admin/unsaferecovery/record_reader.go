package unsaferecovery

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/router"
)

// recordReader reads the records that involve partitions with a loss. It is safe for concurrent use.
type recordReader struct {
	router *router.Router
	// clocks is api.ListIncomplete.Clocks, and descendantClocks holds DescendantClock by partition ID.
	clocks, descendantClocks map[uint64]int64
	clocksID                 uint64

	// mutex also serializes the calls of all visitors, which may therefore change a Plan.
	mutex sync.Mutex
	// hasClocks holds the IDs of the nodes that keep clocks.
	hasClocks map[uint64]bool
}

// recordSelection has the meaning of the fields of api.ListIncomplete. The zero value selects all records.
type recordSelection struct {
	omitsOutcomes bool
	maxTimestamp  int64
}

func (r *Runner) newRecordReader() *recordReader {
	return &recordReader{
		router: r.router, clocks: map[uint64]int64{}, descendantClocks: map[uint64]int64{},
		clocksID: r.platform.GetRandom() | 1, hasClocks: map[uint64]bool{},
	}
}

// newPlanReader returns a reader for the losses of plan, with its current partition IDs.
func (r *Runner) newPlanReader(plan *Plan) *recordReader {
	reader := r.newRecordReader()
	for _, recovery := range plan.Partitions {
		if !recovery.mayLoseRows() {
			continue
		}
		clock := recovery.source.GetClock()
		lowerClock(reader.clocks, recovery.Partition.Id, clock)
		for _, id := range recovery.Partition.ReplacedIds {
			lowerClock(reader.clocks, id, 0)
		}
		for _, id := range recovery.ancestorIDs {
			lowerClock(reader.descendantClocks, id, clock)
			// An earlier loss may have left the records of an ancestor's commits only on their other participants.
			if plan.survey.Partitions[id].GetUnsafeRecoveryCount() > 0 {
				lowerClock(reader.clocks, id, clock)
			}
		}
		// A split in a diverged log takes keys from the resumed one, which has no record of that split.
		if recovery.hasDivergedSource() && !bytes.Equal(recovery.source.Log.Partition.End, recovery.Partition.End) {
			lowerClock(reader.descendantClocks, cmp.Or(recovery.sourcePartitionID, recovery.Partition.Id), clock)
		}
	}
	return reader
}

func lowerClock(clocks map[uint64]int64, partitionID uint64, clock int64) {
	if current, isSet := clocks[partitionID]; !isSet || clock < current {
		clocks[partitionID] = clock
	}
}

// visitPages reads the replica of partitionID on nodeID. Without a loss, it reads nothing.
func (r *recordReader) visitPages(ctx context.Context, partitionID, nodeID uint64, selection recordSelection, visit func(*api.IncompleteTransactions)) error {
	var cursor []byte
	for hasMore := len(r.clocks) > 0; hasMore; {
		query := &api.ListIncomplete{PartitionId: partitionID, Cursor: cursor, ClocksId: r.clocksID, OmitsOutcomes: selection.omitsOutcomes, MaxTimestamp: selection.maxTimestamp}
		if clock, isSet := r.descendantClocks[partitionID]; isSet {
			query.DescendantClock = &clock
		}
		r.runLocked(func() {
			if !r.hasClocks[nodeID] {
				query.Clocks = r.clocks
			}
		})
		response, err := r.router.CallNode(ctx, nodeID, &api.Request{Body: &api.Request_ListIncomplete{ListIncomplete: query}}, admin.NodeTimeout)
		if err != nil {
			return fmt.Errorf("list the transactions of partition %d: %w", partitionID, err)
		}
		page := response.GetIncomplete()
		r.runLocked(func() {
			// A node loses the clocks when it restarts, or gets those of another run.
			if r.hasClocks[nodeID] = page.GetClocksId() == r.clocksID; r.hasClocks[nodeID] || query.Clocks != nil {
				visit(page)
				cursor, hasMore = page.GetCursor(), len(page.GetCursor()) > 0
			}
		})
	}
	return nil
}

func (r *recordReader) runLocked(function func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	function()
}
