package router

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/btree"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/router/permits"
	"github.com/handoffdb/handoffdb/internal/router/watchers"
)

// partition is the cache entry of one partition. An entry with a descriptor is never
// evicted. One without lasts only as long as its calls, since any ID can be requested.
type partition struct {
	// route is never nil. It is replaced, not modified, under the cache's mutex.
	route atomic.Pointer[api.Route]
	// span is nil until the descriptor is known.
	span *api.Descriptor
	// isDiscarded is set while the index omits the partition, because an unsafe recovery has discarded it.
	isDiscarded atomic.Bool
	// callCount is the number of calls in progress, until the descriptor is known.
	callCount int
	// watchers holds the mailboxes to wake when the leader changes.
	watchers watchers.List
	// probeLease and refreshLease coalesce the probes and route queries of all callers.
	probeLease   lease
	refreshLease lease
	// probedID is the replica that was probed last.
	probedID    atomic.Uint64
	unreachable unreachableReplica
	// cutLeader is the leader that a follower has named while the link to it was cut.
	cutLeader      unreachableReplica
	outage         outage
	abandonedCalls abandonedCalls
	loopCache      permits.LoopCache
}

// lease grants an action to one caller at a time, until it expires.
type lease struct{ endTime atomic.Int64 }

func (l *lease) acquire(now, duration time.Duration) bool {
	endTime := l.endTime.Load()
	return int64(now) >= endTime && l.endTime.CompareAndSwap(endTime, int64(now+duration))
}

func (l *lease) release() { l.endTime.Store(0) }

type indexItem struct {
	start     []byte
	partition *partition
}

// cache holds routes and node addresses.
type cache struct {
	// hasLoss is set before the first descriptor with a loss count is cached.
	hasLoss atomic.Bool

	// fetchLease coalesces the lookups of keys in gaps.
	fetchLease lease

	mutex      sync.RWMutex
	partitions map[uint64]*partition
	// index orders the user partitions by start key, which never changes.
	//
	// Invariant: a span ends at or before the start of the next. Otherwise a
	// transaction could reach one key through a partition and its stale parent.
	index *btree.BTreeG[indexItem]
	nodes map[uint64]*api.NodeInfo
	// addresses holds the endpoints and the address of every node.
	addresses []string
	// gapWatchers holds the mailboxes to wake when a fetch ends.
	gapWatchers watchers.List
}

func newCache(endpoints []string) *cache {
	const indexDegree = 32
	return &cache{
		partitions: map[uint64]*partition{},
		index:      btree.NewG(indexDegree, func(a, b indexItem) bool { return bytes.Compare(a.start, b.start) < 0 }),
		nodes:      map[uint64]*api.NodeInfo{},
		addresses:  slices.Clone(endpoints),
	}
}

// findPartition returns the entry of id, or nil.
func (c *cache) findPartition(id uint64) *partition {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.partitions[id]
}

func (p *partition) hasDescriptor() bool { return p.route.Load().Partition != nil }

// acquirePartition returns the entry of id for a call, which must release it.
func (c *cache) acquirePartition(id uint64) *partition {
	if p := c.findPartition(id); p != nil && p.hasDescriptor() {
		return p
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	p := c.getPartitionLocked(id)
	p.callCount++
	return p
}

func (c *cache) releasePartition(id uint64, p *partition) {
	if p.hasDescriptor() {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if p.callCount--; p.callCount == 0 && !p.hasDescriptor() {
		delete(c.partitions, id)
	}
}

func (c *cache) getPartitionLocked(id uint64) *partition {
	p := c.partitions[id]
	if p == nil {
		p = &partition{}
		p.route.Store(&api.Route{})
		c.partitions[id] = p
	}
	return p
}

// findPrevious returns the last partition that starts at or before key, or nil.
func (c *cache) findPrevious(key []byte) (found *partition) {
	c.index.DescendLessOrEqual(indexItem{start: key}, func(item indexItem) bool {
		found = item.partition
		return false
	})
	return found
}

// findNextStart returns the first start key after key, or nil.
func (c *cache) findNextStart(key []byte) (start []byte) {
	c.index.AscendGreaterOrEqual(indexItem{start: key}, func(item indexItem) bool {
		if !bytes.Equal(item.start, key) {
			start = item.start
		}
		return start == nil
	})
	return start
}

// findSpan returns the span that contains key, or nil.
func (c *cache) findSpan(key []byte) *api.Descriptor {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if p := c.findPrevious(key); p != nil && p.span.ContainsKey(key) {
		return p.span
	}
	return nil
}

// describeGap returns the end of the gap around key, and the leader of the
// partition before it. If a split left the gap, that node knows the child.
func (c *cache) describeGap(key []byte) (end []byte, previousLeaderID uint64) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if p := c.findPrevious(key); p != nil {
		previousLeaderID = p.route.Load().LeaderId
	}
	return c.findNextStart(key), previousLeaderID
}

func (c *cache) listPartitionIDs(start, end []byte) (ids []uint64) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if p := c.findPrevious(start); p != nil && p.span.ContainsKey(start) {
		start = p.span.Start
	}
	c.index.AscendGreaterOrEqual(indexItem{start: start}, func(item indexItem) bool {
		isInside := api.IsBeforeEnd(item.start, end)
		if isInside {
			ids = append(ids, item.partition.span.Id)
		}
		return isInside
	})
	return ids
}

// observeResponse merges all routing information of response, which may be nil.
func (c *cache) observeResponse(response *api.Response) {
	route, routes := cmp.Or(response.GetRoute(), response.GetError().GetRoute()), response.GetRoutes()
	if route == nil && routes == nil || !c.hasUpdate(route, routes) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, node := range routes.GetNodes() {
		if cached := c.nodes[node.Id]; c.isNodeNew(node) {
			c.nodes[node.Id] = node
			if node.Removed {
				c.forgetAddress(cached.GetAddress())
			} else if !slices.Contains(c.addresses, node.Address) {
				c.addresses = append(c.addresses, node.Address)
			}
		}
	}
	c.mergeRoute(route)
	for _, route := range routes.GetRoutes() {
		c.mergeRoute(route)
	}
	for _, hint := range routes.GetLeaders() {
		if p := c.partitions[hint.PartitionId]; p != nil {
			p.mergeLeader(hint.LeaderId, hint.Term)
		}
	}
}

// hasUpdate reports whether merging route and routes may change the cache. Under overload
// most of them only confirm it, and must not take the write lock, which blocks every lookup.
func (c *cache) hasUpdate(route *api.Route, routes *api.Routes) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, hint := range routes.GetLeaders() {
		if p := c.partitions[hint.PartitionId]; p != nil && p.isLeaderNew(hint.LeaderId, hint.Term) {
			return true
		}
	}
	return c.isRouteNew(route) || slices.ContainsFunc(routes.GetRoutes(), c.isRouteNew) || slices.ContainsFunc(routes.GetNodes(), c.isNodeNew)
}

func (c *cache) isNodeNew(node *api.NodeInfo) bool {
	cached := c.nodes[node.Id]
	return cached == nil || node.Generation > cached.Generation
}

func (c *cache) isRouteNew(route *api.Route) bool {
	if route.GetPartition() == nil {
		return false
	}
	p := c.partitions[route.Partition.Id]
	return p == nil || p.isDescriptorNew(route.Partition) || p.isLeaderNew(route.LeaderId, route.Term)
}

func (p *partition) isDescriptorNew(descriptor *api.Descriptor) bool {
	cached := p.route.Load().Partition
	return cached == nil || descriptor.Generation > cached.Generation || p.isDiscarded.Load()
}

// isLeaderNew prefers the leader of the higher term. Within a term the later hint wins,
// because a planned switch announces a successor that can still lose the election.
func (p *partition) isLeaderNew(leaderID, term uint64) bool {
	cached := p.route.Load()
	return term > cached.Term || term == cached.Term && leaderID != 0 && leaderID != cached.LeaderId
}

// forgetAddress stops lookups at the address of a removed node, unless another
// node has taken the address over or no other one is known.
func (c *cache) forgetAddress(address string) {
	for _, node := range c.nodes {
		if node.Address == address {
			return
		}
	}
	if len(c.addresses) > 1 {
		c.addresses = slices.DeleteFunc(c.addresses, func(other string) bool { return other == address })
	}
}

// mergeRoute keeps the descriptor of the higher generation.
func (c *cache) mergeRoute(route *api.Route) {
	if route.GetPartition() == nil || c.isDescriptorDiscarded(route.Partition) {
		return
	}
	p := c.getPartitionLocked(route.Partition.Id)
	if cached := p.route.Load(); p.isDescriptorNew(route.Partition) {
		if route.Partition.GetLossCount() != 0 {
			c.hasLoss.Store(true)
		}
		p.route.Store(&api.Route{Partition: route.Partition, LeaderId: cached.LeaderId, Term: cached.Term})
		c.indexPartition(p, route.Partition, route.Partition.UnsafeRecoveryClock != cached.Partition.GetUnsafeRecoveryClock())
		if !route.Partition.HasReplica(cached.LeaderId) {
			p.setLeader(0, cached.Term)
		} else if cached.Partition != nil && route.Partition.RangeGeneration > cached.Partition.RangeGeneration {
			p.watchers.WakeAll()
		}
	}
	p.mergeLeader(route.LeaderId, route.Term)
}

func (p *partition) mergeLeader(leaderID, term uint64) {
	if p.isLeaderNew(leaderID, term) {
		p.setLeader(leaderID, term)
	}
}

// indexPartition derives the span of p, and trims that of a stale parent.
func (c *cache) indexPartition(p *partition, descriptor *api.Descriptor, hasNewUnsafeRecovery bool) {
	switch wasDiscarded := p.isDiscarded.Swap(false); {
	case descriptor.Id == api.MetadataPartitionID:
		return
	case hasNewUnsafeRecovery, wasDiscarded:
		c.removeDiscardedChildren(descriptor)
	case p.span.GetRangeGeneration() == descriptor.RangeGeneration:
		return
	}
	if previous := c.findPrevious(descriptor.Start); previous != nil && previous != p && previous.span.ContainsKey(descriptor.Start) {
		previous.span = newSpan(previous.span, descriptor.Start)
	}
	p.span = newSpan(descriptor, c.findNextStart(descriptor.Start))
	c.index.ReplaceOrInsert(indexItem{descriptor.Start, p})
}

// newSpan returns the span of descriptor up to at most maxEnd.
func newSpan(descriptor *api.Descriptor, maxEnd []byte) *api.Descriptor {
	start, end := descriptor.ClampRange(descriptor.Start, maxEnd)
	return &api.Descriptor{Id: descriptor.Id, RangeGeneration: descriptor.RangeGeneration, Start: start, End: end}
}

func (p *partition) setLeader(leaderID, term uint64) {
	if cached := p.route.Load(); cached.LeaderId != leaderID || cached.Term != term {
		p.route.Store(&api.Route{Partition: cached.Partition, LeaderId: leaderID, Term: term})
		p.watchers.WakeAll()
	}
}

// confirmLeader records that nodeID served a request, unless the cached route is
// no longer the one by which the request was sent.
func (c *cache) confirmLeader(p *partition, route *api.Route, nodeID uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if p.route.Load() == route {
		p.setLeader(nodeID, route.Term)
	}
}

// endFetch lets the next lookup fetch routes.
func (c *cache) endFetch() {
	c.fetchLease.release()
	c.gapWatchers.WakeAll()
}

// getAddress returns the address of a node, or "" if it is unknown.
func (c *cache) getAddress(nodeID uint64) string {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.nodes[nodeID].GetAddress()
}

// selectAddress maps number to the address of some node.
func (c *cache) selectAddress(number uint64) string {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.addresses[number%uint64(len(c.addresses))]
}

func (c *cache) listAddresses() []string {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return slices.Clone(c.addresses)
}

func (c *cache) listNodes() []*api.NodeInfo {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return slices.DeleteFunc(slices.SortedFunc(maps.Values(c.nodes), api.CompareNodes), (*api.NodeInfo).GetRemoved)
}
