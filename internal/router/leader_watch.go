package router

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// silenceInterval is how long a request may be unanswered before another node is consulted.
	silenceInterval = 100 * time.Millisecond
	// fullWatchDelay is the age of a call from which it watches all other replicas, since the first
	// may have failed with the leader. A failover has by then ended for most calls.
	fullWatchDelay = 500 * time.Millisecond
	// interestDuration exceeds the intervals at which waiting calls renew their interest in a partition.
	interestDuration = 3 * minResendInterval / 2
)

// leaderWatches holds the client's subscriptions to the leader changes of nodes. See package leaderwatch.
type leaderWatches struct {
	mutex    sync.Mutex
	byNodeID map[uint64]*leaderWatch
}

// leaderWatch is repeated only while a call waits for a change that it has not reported yet. Every
// later switch would otherwise cost the node a message to each client.
type leaderWatch struct {
	interests map[*partition]watchInterest
	// isRequested asks for one more report, whatever it contains.
	isRequested, isRunning bool
	// redirectedID is the partition of the node's last redirect since one requested a report, or 0.
	redirectedID uint64
	// failureEndTime is set after a watch has failed, and makes calls prefer other nodes.
	failureEndTime atomic.Int64
	// version is that of the node's last report. It belongs to the task while one runs.
	version uint64
}

// watchInterest lasts until endTime, or until the partition has a leader in a term after term.
type watchInterest struct {
	term    uint64
	endTime time.Duration
}

func (w *leaderWatches) getWatchLocked(nodeID uint64) *leaderWatch {
	if w.byNodeID[nodeID] == nil {
		w.byNodeID[nodeID] = &leaderWatch{interests: map[*partition]watchInterest{}}
	}
	return w.byNodeID[nodeID]
}

// recordVersion takes that of a list of all the node's leaders, which a later watch then need not fetch.
func (w *leaderWatches) recordVersion(nodeID, version uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if watch := w.getWatchLocked(nodeID); !watch.isRunning {
		watch.version = version
	}
}

// watchReplicas subscribes to one voter of p other than silentID or, with isFull, to all of them.
func (r *Router) watchReplicas(p *partition, silentID uint64, isFull bool) {
	route, now := p.route.Load(), r.platform.GetMonotonicTime()
	nodeIDs := slices.DeleteFunc(slices.Clone(route.Partition.GetVoters()), func(id uint64) bool { return id == silentID })
	r.watches.mutex.Lock()
	defer r.watches.mutex.Unlock()
	if !isFull {
		nodeIDs = r.selectWatchedNodeLocked(p, nodeIDs, now)
	}
	interest := watchInterest{route.Term, now + interestDuration}
	if route.LeaderId == 0 {
		// The leader of the cached term is still to come.
		interest.term = max(route.Term, 1) - 1
	}
	for _, nodeID := range nodeIDs {
		r.watches.getWatchLocked(nodeID).interests[p] = interest
		r.startWatchLocked(nodeID)
	}
}

// selectWatchedNodeLocked returns at most one of nodeIDs, and prefers one that is watched already.
func (r *Router) selectWatchedNodeLocked(p *partition, nodeIDs []uint64, now time.Duration) []uint64 {
	nodeIDs = slices.DeleteFunc(nodeIDs, func(id uint64) bool {
		return p.unreachable.matches(id, now) || int64(now) < r.watches.getWatchLocked(id).failureEndTime.Load()
	})
	if len(nodeIDs) == 0 {
		return nil
	}
	index := slices.IndexFunc(nodeIDs, func(id uint64) bool { return r.watches.byNodeID[id].isRunning })
	if index < 0 {
		index = int(r.platform.GetRandom() % uint64(len(nodeIDs)))
	}
	return nodeIDs[index : index+1]
}

func (r *Router) startWatchLocked(nodeID uint64) {
	if watch := r.watches.byNodeID[nodeID]; !watch.isRunning {
		watch.isRunning = true
		r.platform.Go(func() { r.runWatch(nodeID, watch) })
	}
}

func (r *Router) continueWatch(watch *leaderWatch) bool {
	now := r.platform.GetMonotonicTime()
	r.watches.mutex.Lock()
	defer r.watches.mutex.Unlock()
	maps.DeleteFunc(watch.interests, func(p *partition, interest watchInterest) bool {
		route := p.route.Load()
		return now >= interest.endTime || route.Term > interest.term && route.LeaderId != 0 || p.watchers.IsEmpty()
	})
	watch.isRunning = (watch.isRequested || len(watch.interests) > 0) && !r.isClosed.Load()
	watch.isRequested = false
	return watch.isRunning
}

func (r *Router) runWatch(nodeID uint64, watch *leaderWatch) {
	for r.continueWatch(watch) {
		startTime, isFirst := r.platform.GetMonotonicTime(), watch.version == 0
		response := r.awaitLeaderChange(nodeID, watch.version)
		r.cache.observeResponse(response)
		now := r.platform.GetMonotonicTime()
		// Only the first answer is followed at once, which bounds the rate also for a node that does not wait.
		if watch.version = response.GetRoutes().GetLeaderVersion(); response == nil {
			watch.failureEndTime.Store(int64(now + minResendInterval))
			_ = r.Sleep(r.background, minResendInterval) // continueWatch notices a Close.
		} else if !isFirst || watch.version == 0 {
			_ = r.Sleep(r.background, max(startTime+silenceInterval-now, 0))
		}
	}
}

// awaitLeaderChange returns nil after a failure.
func (r *Router) awaitLeaderChange(nodeID, version uint64) *api.Response {
	address := r.cache.getAddress(nodeID)
	if address == "" {
		return nil
	}
	mailbox := r.network.NewMailbox()
	defer mailbox.Close()
	mailbox.Send(address, 0, newRoutesRequest(&api.GetRoutes{LocalLeaders: true, AfterLeaderVersion: &version}))
	delivery, _ := mailbox.Receive(r.background, api.MaxLeaderWatchDelay+minResendInterval)
	return delivery.Response
}
