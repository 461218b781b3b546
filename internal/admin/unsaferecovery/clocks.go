package unsaferecovery

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// maxClockError bounds how long one wrong clock can make a resumed partition refuse new
// transactions. It exceeds admin.NodeTimeout, which bounds the error of a measured offset.
const maxClockError = 10 * time.Second

// clockOffsets holds how far the wall clock of each node, at least one, is ahead of this process's.
type clockOffsets map[uint64]time.Duration

// getLossTimeOffset selects the highest clock to date the losses of plan, since an earlier time could
// make a lost commit count as aborted. A time in the future expires all transactions until then, and is
// never lowered, so this process's clock and the highest of the nodes must confirm each other.
func (offsets clockOffsets) getLossTimeOffset(plan *Plan) (time.Duration, error) {
	nodeIDs := slices.Sorted(maps.Keys(offsets))
	slices.SortStableFunc(nodeIDs, func(a, b uint64) int { return cmp.Compare(offsets[b], offsets[a]) })
	// Two other nodes outvote one that is ahead. A source cannot be ignored, since it also uses its own clock.
	isSource := slices.ContainsFunc(plan.Partitions, func(p *PartitionRecovery) bool { return p.expiresTransactions() && p.SourceID == nodeIDs[0] })
	if len(nodeIDs) > 2 && !isSource && offsets[nodeIDs[0]]-offsets[nodeIDs[1]] > maxClockError {
		nodeIDs = nodeIDs[1:]
	}
	nodeID, offset := nodeIDs[0], offsets[nodeIDs[0]]
	if offset.Abs() <= maxClockError {
		return max(offset, 0), nil
	}
	mismatch := fmt.Sprintf("the clock of node %d is %v ahead of this machine's", nodeID, offset.Round(time.Second))
	if offset < 0 {
		mismatch = fmt.Sprintf("the clock of this machine is %v ahead of node %d's", -offset.Round(time.Second), nodeID)
	}
	return 0, fmt.Errorf("%s, so the loss cannot be dated: correct the clocks to within %v, and repeat the command", mismatch, maxClockError)
}
