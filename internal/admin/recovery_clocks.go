package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// maxClockLead bounds how long one wrong clock can make a resumed partition refuse new
// transactions. It exceeds nodeTimeout, which bounds the error of a measured offset.
const maxClockLead = 10 * time.Second

// operatorID stands for this process among node IDs.
const operatorID = 0

// clockOffsets holds how far each node's wall clock is ahead of this process's. It has
// operatorID and at least one node.
type clockOffsets map[uint64]time.Duration

// checkLossTime refuses a plan whose loss would be dated by a clock that no other confirms. Its
// time is the higher of the operator's and the source's, since an early one could let a
// lost commit apply again. A late one expires all transactions until then, and is never lowered.
func (offsets clockOffsets) checkLossTime(plan *RecoveryPlan) error {
	ids := slices.SortedFunc(maps.Keys(offsets), func(a, b uint64) int { return cmp.Compare(offsets[b], offsets[a]) })
	fastestID, lead := ids[0], offsets[ids[0]]-offsets[ids[1]]
	datesLoss := func(recovery *PartitionRecovery) bool {
		return recovery.expiresTransactions() && (fastestID == operatorID || fastestID == recovery.SourceID)
	}
	if lead <= maxClockLead || !slices.ContainsFunc(plan.Partitions, datesLoss) {
		return nil
	}
	owner := fmt.Sprintf("node %d", fastestID)
	if fastestID == operatorID {
		owner = "this machine"
	}
	return fmt.Errorf("the clock of %s is %v ahead of all others, so the resumed partitions could refuse transactions for that long: "+
		"correct the clocks to within %v, and repeat the command", owner, lead.Round(time.Second), maxClockLead)
}
