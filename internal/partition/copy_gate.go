package partition

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
)

// copyGate holds what a leader tells clients and other partitions until enough replicas have its applied
// entries. It holds nothing while each quorum is a majority of the replicas. Raft's commits do not wait
// for it, since a restarted replica can return only after the demotion of a dead voter.
//
// Invariant: no response or request of a leader reveals an entry that is on fewer than
// api.Descriptor.GetMinCopyCount disks. After an unsafe recovery, a commit needs at most all usable ones.
type copyGate struct {
	// copiedIndex is the last index that was found on enough replicas.
	copiedIndex uint64
	// copiedTimestamp is a resolved timestamp at or before copiedIndex, and pendingTimestamp that at pendingIndex.
	copiedTimestamp, pendingTimestamp int64
	pendingIndex                      uint64
	// Both queues are in the order of their indexes.
	responses []heldResponse
	requests  []heldRequest
}

// heldResponse is obsolete once the call's isHeld is cleared.
type heldResponse struct {
	index    uint64
	call     *call
	response *api.Response
}

// heldRequest is one to another partition, whose sender repeats it after callTimeout at the latest.
type heldRequest struct {
	index    uint64
	deadline time.Duration
	send     func()
}

// hasEnoughCopies reports whether the leader may reveal the entries up to index.
func (l *leader) hasEnoughCopies(index uint64) bool {
	if index <= l.gate.copiedIndex {
		return true
	}
	partition := l.replica.descriptor
	copyCount := partition.CountReplicas(func(id uint64) bool { return l.replica.group.GetMatchIndex(id) >= index })
	if copyCount < partition.GetMinCopyCount() && !partition.IsRegainingVoters() {
		return false
	}
	l.gate.copiedIndex = index
	return true
}

// LimitToCopiedEntries implements service.Proposer. On a busy partition the applied index may never have
// its copies, so each call also notes a timestamp for a later one.
func (l *leader) LimitToCopiedEntries(resolvedTimestamp int64) int64 {
	g, index := &l.gate, l.replica.getAppliedIndex()
	if l.hasEnoughCopies(index) {
		g.pendingIndex, g.pendingTimestamp = index, resolvedTimestamp
	}
	if l.hasEnoughCopies(g.pendingIndex) {
		g.copiedTimestamp, g.pendingIndex, g.pendingTimestamp = g.pendingTimestamp, index, resolvedTimestamp
	}
	return min(g.copiedTimestamp, resolvedTimestamp)
}

// listAwaitedLearners returns the learners for whose promotion the commits of a resumed partition wait. Other
// requests and the metadata partition do not, since the unsafe recovery needs them, and the learners may need that.
func (l *leader) listAwaitedLearners() []uint64 {
	partition, view := l.replica.descriptor, l.worker.view
	if !partition.IsRegainingVoters() || partition.Id == api.MetadataPartitionID {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(partition.Learners), func(id uint64) bool {
		return id == partition.Leaving || !view[id].IsHealthy() || view[id].IsDiskFull()
	})
}

// awaitsLearners reports whether request stays parked for listAwaitedLearners.
func (l *leader) awaitsLearners(request *api.Request) bool {
	commit := request.GetCommit()
	return commit != nil && !commit.ReadOnly && len(l.listAwaitedLearners()) > 0
}

// holdResponse reports whether the leader sends response later. An error without an outcome reveals no entry.
func (l *leader) holdResponse(c *call, response *api.Response) (isHeld bool) {
	index := l.replica.getAppliedIndex()
	if c.isHeld = (response.Error == nil || response.Outcome != nil) && !l.hasEnoughCopies(index); c.isHeld {
		l.gate.responses = append(l.gate.responses, heldResponse{index, c, proto.CloneOf(response)})
	}
	return c.isHeld
}

// sendAfterCopies calls send with request, now or once the leader may reveal its applied entries.
func (l *leader) sendAfterCopies(request *api.Request, send func(*api.Request)) {
	index, now := l.replica.getAppliedIndex(), l.worker.loop.Now()
	if l.hasEnoughCopies(index) {
		send(request)
		return
	}
	for len(l.gate.requests) > 0 && l.gate.requests[0].deadline < now {
		l.gate.requests[0], l.gate.requests = heldRequest{}, l.gate.requests[1:]
	}
	request = proto.CloneOf(request)
	l.gate.requests = append(l.gate.requests, heldRequest{index, now + callTimeout, func() { send(request) }})
}

// releaseHeldOutput sends what no longer has to wait.
func (l *leader) releaseHeldOutput() {
	g := &l.gate
	for len(g.responses) > 0 && l.hasEnoughCopies(g.responses[0].index) {
		held := g.responses[0]
		if g.responses[0], g.responses = (heldResponse{}), g.responses[1:]; held.call.isHeld {
			held.call.sendResponse(held.response)
		}
	}
	for len(g.requests) > 0 && l.hasEnoughCopies(g.requests[0].index) {
		held := g.requests[0]
		g.requests[0], g.requests = heldRequest{}, g.requests[1:]
		held.send()
	}
}

// discardHeldOutput leaves the calls unanswered, as if their responses had been lost.
func (g *copyGate) discardHeldOutput() {
	for _, held := range g.responses {
		held.call.isHeld = false
	}
	g.responses, g.requests = nil, nil
}
