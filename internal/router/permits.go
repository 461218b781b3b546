package router

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// assumedPermitCount is what a client assumes of a loop that has not answered yet.
	assumedPermitCount = 64
	// maxReservedTime bounds the part of a call's remaining time, otherwise half, that is kept
	// for its execution. A commit that began later might end with an unknown outcome.
	maxReservedTime = time.Second
)

// Permits acquires the permits of one transaction's first requests, or of one read. The caller
// sends none of them before it has all, so it holds no lock while it waits. See journal/admission.md.
type Permits struct {
	router *Router
	// deadline is the caller's, and waitDeadline that of its waits. They are 0 for none.
	deadline, waitDeadline time.Duration
	// staleTime is 0 before the first wait.
	staleTime    time.Duration
	waitDuration time.Duration
	// first and others are the loops whose permit is held. granted are those that granted it.
	first           *remoteLoop
	others, granted []*remoteLoop
}

// NewPermits returns an empty set for requests that must end by deadline.
func (r *Router) NewPermits(deadline time.Duration) Permits {
	return Permits{router: r, deadline: deadline}
}

// Acquire returns the permit for a request to a partition. One permit covers all partitions of
// a loop. If none is available in time, it returns an OVERLOADED with IsQueueRefusal. After any
// error, the permits of earlier calls are void.
func (s *Permits) Acquire(ctx context.Context, partitionID uint64) (api.Permit, error) {
	p := s.router.cache.findPartition(partitionID)
	for p != nil && !p.outage.isUnavailable.Load() {
		loop := s.router.loops.getLeaderLoop(p, partitionID)
		if loop == s.first || slices.Contains(s.others, loop) {
			break
		}
		permit, err := loop.takeFreePermit(), error(nil)
		if permit == api.Permit_PERMIT_UNSPECIFIED {
			startTime := s.router.platform.GetMonotonicTime()
			permit, err = s.waitForPermit(ctx, loop, p, partitionID)
			s.waitDuration += s.router.platform.GetMonotonicTime() - startTime
		}
		if err != nil {
			for _, loop := range s.granted {
				loop.fresh.distributePermits(1, api.Permit_PERMIT_GRANTED)
			}
			return permit, err
		}
		if permit != api.Permit_PERMIT_UNSPECIFIED {
			s.recordPermit(loop, permit)
			return permit, nil
		}
	}
	return api.Permit_PERMIT_EXEMPT, nil
}

// GetWaitDuration returns how long the calls of Acquire have waited.
func (s *Permits) GetWaitDuration() time.Duration { return s.waitDuration }

func (s *Permits) recordPermit(loop *remoteLoop, permit api.Permit) {
	if s.first == nil {
		s.first = loop
	} else {
		s.others = append(s.others, loop)
	}
	if permit == api.Permit_PERMIT_GRANTED {
		s.granted = append(s.granted, loop)
	}
}

// waitForPermit returns neither a permit nor an error once p no longer belongs to loop.
func (s *Permits) waitForPermit(ctx context.Context, loop *remoteLoop, p *partition, partitionID uint64) (api.Permit, error) {
	r := s.router
	now := r.platform.GetMonotonicTime()
	if len(s.granted) == 0 {
		if err := loop.checkQueueLength(now); err != nil {
			return api.Permit_PERMIT_UNSPECIFIED, err
		}
	}
	// The limits must also count the calls that wait for a mutex on their way into the queue.
	loop.joiningCount.Add(1)
	r.loops.waiterCount.Add(1)
	if s.staleTime == 0 {
		s.staleTime = now + maxFreshWait
		if deadline := getEarlierDeadline(s.deadline, r.GetDeadline(ctx)); deadline != 0 {
			s.waitDeadline = deadline - min((deadline-now)/2, maxReservedTime)
		}
	}
	w := &permitWaiter{
		mailbox: r.network.NewMailbox(), partitionID: partitionID, joinTime: now,
		staleTime: s.staleTime, deadline: limitToDeadline(math.MaxInt64, s.waitDeadline), hasOtherPermit: len(s.granted) > 0,
	}
	defer w.mailbox.Close()
	defer p.watchers.remove(p.watchers.add(w.mailbox))
	for loop.addWaiter(w); !w.hasEnded.Load(); now = r.platform.GetMonotonicTime() {
		switch err := r.CheckUsable(ctx); {
		case err != nil:
			loop.cancelWait(w, err)
		case r.loops.getLeaderLoop(p, partitionID) != loop || p.outage.isUnavailable.Load():
			if loop.cancelWait(w, nil); !loop.isFull.Load() {
				// The wait for a failed leader says nothing about the load of its successor.
				s.staleTime = 0
			}
		case now >= w.deadline:
			loop.cancelWait(w, errLatePermit)
		case w.isEnding.Load():
			// This returns once the wakeup is complete.
			loop.cancelWait(w, nil)
		default:
			w.mailbox.Receive(ctx, min(w.deadline-now, parkedCheckInterval))
		}
	}
	return w.permit, w.err
}

func getEarlierDeadline(first, second time.Duration) time.Duration {
	if first == 0 {
		return second
	}
	return limitToDeadline(first, second)
}

// loopTable holds the event loops of all nodes that a client has used. Node 0 stands for
// every unknown leader.
type loopTable struct {
	router *Router
	// waiterCount is the number of calls in all queues.
	waiterCount atomic.Int64

	mutex sync.Mutex
	nodes map[uint64]*remoteNode
}

type remoteNode struct {
	id uint64
	// loopCount is 0 until the node has reported it.
	loopCount atomic.Uint32
	// loops is indexed by loop count and loop index, since a restart can change the former.
	loops map[[2]uint32]*remoteLoop
}

func (t *loopTable) getLeaderLoop(p *partition, partitionID uint64) *remoteLoop {
	return t.getLoop(p, partitionID, p.route.Load().LeaderId)
}

// getLoop takes no mutex while the leader of p stays the same.
func (t *loopTable) getLoop(p *partition, partitionID, nodeID uint64) *remoteLoop {
	if loop := p.loop.Load(); loop != nil && loop.node.id == nodeID && loop.loopCount == loop.node.loopCount.Load() {
		return loop
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	node := t.nodes[nodeID]
	if node == nil {
		node = &remoteNode{id: nodeID, loops: map[[2]uint32]*remoteLoop{}}
		t.nodes[nodeID] = node
	}
	loopCount := node.loopCount.Load()
	key := [2]uint32{loopCount, uint32(partitionID % uint64(max(loopCount, 1)))}
	if node.loops[key] == nil {
		node.loops[key] = newRemoteLoop(t.router, node, loopCount)
	}
	p.loop.Store(node.loops[key])
	return node.loops[key]
}
