package router

import (
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// silenceInterval is how long a request may be unanswered before other nodes are consulted.
	silenceInterval = 100 * time.Millisecond
	// watchDuration is how long a watch is renewed after a call last needed it. It exceeds
	// the intervals at which waiting calls are checked.
	watchDuration = api.MaxPermitRequestDelay + time.Second
)

// leaderWatches holds the client's subscriptions to the leader changes of nodes. See package leaderwatch.
type leaderWatches struct {
	mutex    sync.Mutex
	byNodeID map[uint64]*leaderWatch
}

type leaderWatch struct {
	endTime   time.Duration
	isRunning bool
	// redirectedID is the partition of the node's last redirect since one extended the watch, or 0.
	redirectedID uint64
	// version is that of the node's last report. It belongs to the task while one runs.
	version uint64
}

func (w *leaderWatches) getWatchLocked(nodeID uint64) *leaderWatch {
	if w.byNodeID[nodeID] == nil {
		w.byNodeID[nodeID] = &leaderWatch{}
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

// watchReplicas subscribes to the replicas of route other than silentID.
func (r *Router) watchReplicas(route *api.Route, silentID uint64) {
	r.watches.mutex.Lock()
	defer r.watches.mutex.Unlock()
	for _, nodeID := range route.Partition.GetVoters() {
		if nodeID != silentID {
			r.extendWatchLocked(nodeID)
		}
	}
}

func (r *Router) extendWatchLocked(nodeID uint64) {
	watch := r.watches.getWatchLocked(nodeID)
	if watch.endTime = r.platform.GetMonotonicTime() + watchDuration; !watch.isRunning {
		watch.isRunning = true
		r.platform.Go(func() { r.runWatch(nodeID, watch) })
	}
}

func (r *Router) continueWatch(watch *leaderWatch) bool {
	r.watches.mutex.Lock()
	defer r.watches.mutex.Unlock()
	watch.isRunning = r.platform.GetMonotonicTime() < watch.endTime && !r.isClosed.Load()
	return watch.isRunning
}

func (r *Router) runWatch(nodeID uint64, watch *leaderWatch) {
	for r.continueWatch(watch) {
		startTime := r.platform.GetMonotonicTime()
		response := r.awaitLeaderChange(nodeID, watch.version)
		r.cache.observeResponse(response)
		// Only the first answer is followed at once, which bounds the rate also for a node that does not wait.
		isFirst := watch.version == 0
		if watch.version = response.GetRoutes().GetLeaderVersion(); response == nil {
			_ = r.Sleep(r.background, minResendInterval) // continueWatch notices a Close.
		} else if !isFirst || watch.version == 0 {
			_ = r.Sleep(r.background, max(startTime+silenceInterval-r.platform.GetMonotonicTime(), 0))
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
