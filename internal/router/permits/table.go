package permits

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/router/watchers"
)

// Routes is the client's view of the cluster. A deadline is a monotonic time, or 0 for none.
type Routes interface {
	// FindPartition returns nil for an unknown partition.
	FindPartition(partitionID uint64) Partition
	// GetAddress returns "" for an unknown node.
	GetAddress(nodeID uint64) string
	// WatchLeader makes the cache learn of a replacement of the partition's leader, from one other
	// replica or, with isFull, from any.
	WatchLeader(partitionID uint64, isFull bool)
	// CheckUsable returns an error once the client is closed or ctx has ended.
	CheckUsable(ctx context.Context) error
	// GetDeadline returns the deadline of ctx.
	GetDeadline(ctx context.Context) time.Duration
	// GetBackoff returns the delay after failureCount consecutive failures.
	GetBackoff(failureCount int) time.Duration
}

// Partition is an entry of the route cache.
type Partition interface {
	// GetLeaderID returns 0 if the leader is unknown.
	GetLeaderID() uint64
	GetRangeGeneration() uint64
	// IsUnavailable reports an outage, in which calls are parked and need no permit.
	IsUnavailable() bool
	// GetWatchers returns the list that is woken when the leader or the range changes.
	GetWatchers() *watchers.List
	GetLoopCache() *LoopCache
}

// LoopCache holds the loop that a partition has used last. Its zero value is empty.
type LoopCache struct{ loop atomic.Pointer[remoteLoop] }

// HasLongQueue reports whether that loop has last reported a long queue for permits.
func (c *LoopCache) HasLongQueue() bool {
	loop := c.loop.Load()
	return loop != nil && loop.hasLongQueue.Load()
}

// GetSilenceInterval returns how long a request to that loop may be unanswered before its node may have failed.
func (c *LoopCache) GetSilenceInterval() time.Duration {
	if loop := c.loop.Load(); loop != nil {
		return loop.getSilenceInterval()
	}
	return silenceInterval
}

// Table holds the event loops of all nodes that a client has used. Node 0 stands for
// every unknown leader.
type Table struct {
	platform platform.Platform
	network  platform.Network
	routes   Routes
	// background bounds the tasks that request permits.
	background context.Context
	// waiterCount is the number of calls in all queues.
	waiterCount  atomic.Int64
	refusalCount atomic.Uint64

	mutex sync.Mutex
	nodes map[uint64]*remoteNode
}

// NewTable returns an empty table. background must end when the client is closed.
func NewTable(background context.Context, host platform.Platform, network platform.Network, routes Routes) *Table {
	return &Table{platform: host, network: network, routes: routes, background: background, nodes: map[uint64]*remoteNode{}}
}

// GetRefusalCount returns how many calls have ended with a *RefusalError.
func (t *Table) GetRefusalCount() uint64 { return t.refusalCount.Load() }

// ObserveCompletion records the response of nodeID to a request that used a permit.
func (t *Table) ObserveCompletion(p Partition, partitionID, nodeID uint64, permit api.Permit, response *api.Response, roundTrip time.Duration) {
	t.getLoop(p, partitionID, nodeID).observeCompletion(permit, response, roundTrip)
}

type remoteNode struct {
	id uint64
	// loopCount is 0 until the node has reported it.
	loopCount atomic.Uint32
	// initialFreeCount is what the client assumes of a loop before that has reported its window.
	initialFreeCount atomic.Int64
	// loops is indexed by loop count and loop index, since a restart can change the former.
	loops map[[2]uint32]*remoteLoop
}

func (t *Table) getLeaderLoop(p Partition, partitionID uint64) *remoteLoop {
	return t.getLoop(p, partitionID, p.GetLeaderID())
}

// getLoop takes no mutex while the leader of p stays the same.
func (t *Table) getLoop(p Partition, partitionID, nodeID uint64) *remoteLoop {
	cache := p.GetLoopCache()
	if loop := cache.loop.Load(); loop != nil && loop.node.id == nodeID && loop.loopCount == loop.node.loopCount.Load() {
		return loop
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	node := t.nodes[nodeID]
	if node == nil {
		node = &remoteNode{id: nodeID, loops: map[[2]uint32]*remoteLoop{}}
		node.initialFreeCount.Store(assumedPermitCount)
		t.nodes[nodeID] = node
	}
	loopCount := node.loopCount.Load()
	key := [2]uint32{loopCount, uint32(partitionID % uint64(max(loopCount, 1)))}
	if node.loops[key] == nil {
		node.loops[key] = newRemoteLoop(t, node, loopCount)
	}
	cache.loop.Store(node.loops[key])
	return node.loops[key]
}
