package txn

import (
	"fmt"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

const (
	// diskFullRetryDelay is what a client waits after a refusal that only freed space ends.
	diskFullRetryDelay = time.Second
	// maxExhaustedSpillBytes bounds the spilled writes of a loop's unfinished transactions, up
	// to which a partition with an exhausted disk spills. It is less than one commit may carry.
	maxExhaustedSpillBytes = 1 << 20
	// minFullDiskBacklogOwnerCount is the number of transactions with unresolved intents from which deletes wait on
	// a full disk. It exceeds 1 so that they do not wait for the intent resolution of a single large transaction.
	minFullDiskBacklogOwnerCount = 4
)

// DiskShortage says why a partition admits no writes that need space. State is normal if it does.
type DiskShortage struct {
	// State is that of NodeID, the voter with the fullest disk.
	State  api.DiskState
	NodeID uint64
	// IsTemporary is set if a majority has space, so that a new leader ends the shortage.
	IsTemporary bool
	// IsBacklogged is set while the flushes, compactions or checkpoints of a follower with a full disk
	// are behind. Unless State is normal, those of the leader count too, and so does a catch-up that ends the shortage.
	IsBacklogged bool
}

// refuseIfDiskFull answers the request of c, and reports true, if logging its buffered
// writes and mutations needs space that the partition lacks. It also reports true if it
// has delayed them.
func (m *Manager) refuseIfDiskFull(c *transaction, mutations []*api.Mutation) (isRefused bool) {
	refusal := m.disk.checkDiskSpace(c.writes.List(), mutations)
	if refusal == nil && c.call != nil && c.writes.GetBytes()+len(mutations) > 0 && hasOnlyDeletes(c.writes.List(), mutations) && m.disk.hasDeleteBacklog() {
		m.delayDeletes(c)
		return true
	}
	if refusal != nil && c.call != nil {
		m.takeCall(c).Respond(refusal)
	}
	return refusal != nil
}

// delayDeletes repeats the call of c, or refuses it at its lock deadline.
func (m *Manager) delayDeletes(c *transaction) {
	const reason = "the disk is full, and a node is still receiving or compacting earlier deletes"
	switch remainingTime := getLockDeadline(c.call) - m.Loop.Now(); {
	case remainingTime > 0:
		m.locks.CancelWait(&c.Owner)
		m.repeatCall(c, min(service.RetryInterval, remainingTime))
	case c.call.GetArrivalTime() > c.creationTime:
		// The call may be a resent commit, whose client accepts only a logged outcome as final.
		m.abortAtLimit(c, reason)
	default:
		m.leader.ShedCall(m.takeCall(c), reason)
	}
}

// checkSpillSpace reports whether c may spill byteCount more bytes, and otherwise aborts it.
//
// Invariant: spills leave half of the reserve to the flushes and compactions that end their
// transactions. A spilled delete takes space, and frees none before its intent resolution.
func (m *Manager) checkSpillSpace(c *transaction, byteCount int) bool {
	refusal := m.disk.checkDiskSpace(c.writes.List(), nil)
	if shortage := m.disk.getDiskShortage(); refusal == nil && shortage.State == api.DiskState_DISK_STATE_EXHAUSTED && m.sumSpilledBytes()+byteCount > maxExhaustedSpillBytes {
		refusal = m.disk.newDiskFullResponse(shortage, "accepts deletes only in smaller transactions until space is freed")
	}
	if refusal == nil {
		return true
	}
	if c.call != nil {
		m.takeCall(c).Respond(refusal)
	}
	if c.state == stateOpen {
		m.abortAtLimit(c, refusal.Error.Message)
	}
	return false
}

// hasLargeWriteSet reports whether the commit or prepare record of c counts as a spill. Its deletes
// take as much space, and many such records can be proposed before the engine reports a backlog.
func (r *Resources) hasLargeWriteSet(c *transaction) bool {
	return c.writes.GetBytes() > r.Settings.SpillBytes
}

// sumSpilledBytes returns what the unfinished transactions on all partitions of the loop have
// spilled, or proposed in large records.
func (r *Resources) sumSpilledBytes() (byteCount int) {
	for _, m := range r.busyManagers.Members() {
		for _, c := range m.transactionsByID {
			if c.record.Participants != nil && r.hasLargeWriteSet(c) {
				// spilledBytes includes the writes if the commit has spilled them.
				byteCount += max(c.spilledBytes, c.writes.GetBytes())
			} else {
				byteCount += c.spilledBytes
			}
		}
	}
	return byteCount
}

// diskGate decides which writes a partition with too little disk space admits.
type diskGate struct {
	leader *service.Leadership
	load   LoadView
}

// hasDeleteBacklog reports whether further deletes would take the space that earlier ones need on
// a full disk. The log keeps all unflushed deletes, and spilled ones free nothing before their intent resolution.
func (g *diskGate) hasDeleteBacklog() bool {
	shortage := g.getDiskShortage()
	return shortage.IsBacklogged || shortage.State != api.DiskState_DISK_STATE_NORMAL && g.leader.Partition.Intents.CountUnresolvedOwners() >= minFullDiskBacklogOwnerCount
}

// hasLastingShortage reports whether no leader can admit writes until space is freed.
func (g *diskGate) hasLastingShortage() bool {
	shortage := g.getDiskShortage()
	return shortage.State != api.DiskState_DISK_STATE_NORMAL && !shortage.IsTemporary
}

// getDiskShortage exempts the small writes of the metadata partition, so that nodes can be added.
func (g *diskGate) getDiskShortage() DiskShortage {
	if g.leader.PartitionID == api.MetadataPartitionID {
		return DiskShortage{}
	}
	return g.load.GetDiskShortage()
}

// checkDiskSpace returns the refusal of a request with these writes, or nil.
//
// Deletes are admitted, since they free space. While a snapshot is open they first copy
// their rows, for which they may use only half of the reserve.
func (g *diskGate) checkDiskSpace(buffered, mutations []*api.Mutation) *api.Response {
	shortage := g.getDiskShortage()
	if shortage.State == api.DiskState_DISK_STATE_NORMAL {
		return nil
	}
	remedy := "accepts only reads and deletes until space is freed"
	if hasOnlyDeletes(buffered, mutations) {
		hasDeletes := len(buffered)+len(mutations) > 0
		if !hasDeletes || !g.leader.Partition.History.KeepsUndoRecords() || shortage.State != api.DiskState_DISK_STATE_EXHAUSTED {
			return nil
		}
		remedy = "accepts deletes only while no snapshot or scan is open"
	}
	return g.newDiskFullResponse(shortage, remedy)
}

func hasOnlyDeletes(buffered, mutations []*api.Mutation) bool {
	needsSpace := func(write *api.Mutation) bool { return write.Kind != api.MutationKind_MUTATION_KIND_DELETE }
	return !slices.ContainsFunc(buffered, needsSpace) && !slices.ContainsFunc(mutations, needsSpace)
}

func (g *diskGate) newDiskFullResponse(shortage DiskShortage, remedy string) *api.Response {
	if shortage.IsTemporary {
		return g.leader.NewShedResponse("the leader's disk is full, and another node is taking over", service.MinRetryDelay)
	}
	response := g.leader.NewShedResponse(fmt.Sprintf("node %d has too little disk space, so partition %d %s", shortage.NodeID, g.leader.PartitionID, remedy), diskFullRetryDelay)
	response.Error.DiskFull = true
	return response
}
