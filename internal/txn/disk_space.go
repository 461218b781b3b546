package txn

import (
	"fmt"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// diskFullRetryDelay is what a client waits after a refusal that only freed space ends.
const diskFullRetryDelay = time.Second

// DiskShortage says why a partition admits no writes that need space. It is zero if it does.
type DiskShortage struct {
	// State is that of NodeID, the voter with the fullest disk.
	State  api.DiskState
	NodeID uint64
	// IsTemporary is set if a majority has space, so that a new leader ends the shortage.
	IsTemporary bool
}

// refuseIfDiskFull answers the request of c, and reports true, if logging its buffered
// writes and mutations needs space that the partition lacks.
func (m *Manager) refuseIfDiskFull(c *context, mutations []*api.Mutation) (isRefused bool) {
	refusal := m.checkDiskSpace(c.writes.list(), mutations)
	if refusal != nil && c.call != nil {
		m.sendRefusal(m.takeCall(c), refusal)
	}
	return refusal != nil
}

// checkDiskSpace returns the refusal of a request with these writes, or nil.
//
// Deletes are admitted, since they free space. While a snapshot is open they first copy
// their rows, for which they may use only half of the reserve. The small writes of the
// metadata partition are admitted too, so that nodes can be added.
func (m *Manager) checkDiskSpace(buffered, mutations []*api.Mutation) *api.Response {
	shortage := m.replica.GetDiskShortage()
	if shortage.State == api.DiskState_DISK_STATE_NORMAL || m.id == api.MetadataPartitionID {
		return nil
	}
	needsSpace := func(write *api.Mutation) bool { return write.Kind != api.MutationKind_MUTATION_KIND_DELETE }
	remedy := "accepts only reads and deletes until space is freed"
	if !slices.ContainsFunc(buffered, needsSpace) && !slices.ContainsFunc(mutations, needsSpace) {
		hasDeletes := len(buffered)+len(mutations) > 0
		if !hasDeletes || len(m.partition.State.Pins) == 0 || shortage.State != api.DiskState_DISK_STATE_EXHAUSTED {
			return nil
		}
		remedy = "accepts deletes only while no snapshot or scan is open"
	}
	if shortage.IsTemporary {
		return m.newShedResponse("the leader's disk is full, and another node is taking over", minRetryDelay)
	}
	response := m.newShedResponse(fmt.Sprintf("node %d has too little disk space, so partition %d %s", shortage.NodeID, m.id, remedy), diskFullRetryDelay)
	response.Error.DiskFull = true
	return response
}
