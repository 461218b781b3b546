package handoff

import (
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// maxCopyCount bounds the switches of a node that copy at the same time, and so
// how long their chunks delay its other work. Each loop has at least one.
const maxCopyCount = 4

// uncopiedStepDivisor divides Config.StepBytes into a node's budget for the handoffs that
// skip the copy phase. Their partitions are paused until all of them have been sent.
const uncopiedStepDivisor = 4

// maxRequestDelay is the queue delay, two full turns, above which a loop cannot keep up with its requests.
const maxRequestDelay = 20 * time.Millisecond

// Config describes the loop and the node around a Scheduler.
type Config struct {
	NodeID    uint64
	LoopCount int
	Loop      *eventloop.Loop
	Metrics   *metrics.Counters
	Send      func(nodeID uint64, class env.Class, message *peerpb.PeerMessage)
	// CountLeaders returns how many of the loop's partitions each node leads or is taking over.
	CountLeaders func() map[uint64]int

	// DrainWindow is how long recent transactions may finish, up to MaxDrainWindow.
	DrainWindow time.Duration
	// DisableHandoff drops the open transactions instead; see partition.Settings.
	DisableHandoff bool
	// ChunkBytes is the size of a chunk, and StepBytes the work that one step of a loop may take.
	ChunkBytes, StepBytes int
	// ReplicaLogBytes is how much of its applied log a replica keeps in memory.
	ReplicaLogBytes int
}

// Scheduler is what the switchers of one loop share. It orders their copies.
type Scheduler struct {
	config Config
	view   liveness.View

	queued, running []*Switcher
	// uncopiedBytes is the size of the handoffs in progress that have skipped the copy phase.
	uncopiedBytes int
	// buffer holds the chunk being exported.
	buffer           []byte
	isChunkScheduled bool
	isPreempting     atomic.Bool
	// preemptionTime is when isPreempting was last set.
	preemptionTime time.Duration
	// overloadTime is when the backlog reached minOverloadBacklog during a copy, or 0.
	overloadTime time.Duration
	// switchCount rotates the targets of a drain.
	switchCount int
	// leaderCounts is the result of Config.CountLeaders at leaderCountTime, plus the successors chosen since.
	leaderCounts    map[uint64]int
	leaderCountTime time.Duration
	// returnTime is the earliest time of the next switch to a preferred region.
	returnTime time.Duration
}

// NewScheduler returns the scheduler of config.Loop.
func NewScheduler(config Config) *Scheduler { return &Scheduler{config: config} }

// SetView takes each changed view of the peers, before the leaders act on it.
func (s *Scheduler) SetView(view liveness.View) { s.view = view }

// NewSwitcher returns the switcher of one term. It needs SetTransactions before source serves.
func (s *Scheduler) NewSwitcher(source Source, replica Replica) Switcher {
	return Switcher{scheduler: s, config: &s.config, source: source, replica: replica}
}

// canSkipCopy reports whether a handoff of byteCount bytes fits one chunk, and the loop's
// part of the budget. That part is at least one chunk.
func (s *Scheduler) canSkipCopy(byteCount int) bool {
	chunkBytes := s.config.ChunkBytes
	return byteCount <= chunkBytes && s.uncopiedBytes+byteCount <= max(chunkBytes, s.config.StepBytes/uncopiedStepDivisor/s.config.LoopCount)
}

// scheduleChunk gives the copies the loop's share for bulk work, and all its idle time. The oldest
// goes first: only a finished copy relieves this node, and a short one exports few contexts twice.
func (s *Scheduler) scheduleChunk() {
	if s.isChunkScheduled {
		return
	}
	s.isChunkScheduled = true
	if s.updatePreemption(); s.IsPreempting() {
		s.config.Loop.Post(s.copyBeforeRequests)
		return
	}
	if s.isShedding() {
		s.config.Loop.Post(s.fillCopyWindows)
		return
	}
	s.config.Loop.Schedule(eventloop.ClassBulk, func() {
		s.isChunkScheduled = false
		if index := slices.IndexFunc(s.running, (*Switcher).canCopyChunk); index >= 0 {
			s.running[index].copyChunk()
			s.scheduleChunk()
		}
	})
}

// isShedding reports whether the node gives up its leaders and cannot keep up with their requests.
// Only finished handoffs then shorten its queue, so their copies precede the requests.
func (s *Scheduler) isShedding() bool {
	return !s.view[s.config.NodeID].IsPreferredLeader() && s.config.Loop.GetClassDelay(eventloop.ClassStarted) > maxRequestDelay
}

// fillCopyWindows exports at most copyWindowChunks chunks for each running copy.
func (s *Scheduler) fillCopyWindows() {
	s.isChunkScheduled = false
	for _, running := range slices.Clone(s.running) {
		for running.canCopyChunk() {
			running.copyChunk()
		}
	}
}

// requestCopySlot calls startCopy of requester, now or once another copy has ended. The queue
// is ordered by the load that a handoff removes from this node per copied byte.
func (s *Scheduler) requestCopySlot(requester *Switcher) {
	index := sort.Search(len(s.queued), func(index int) bool { return s.queued[index].attempt.loadPerByte < requester.attempt.loadPerByte })
	s.queued = slices.Insert(s.queued, index, requester)
	s.startQueuedCopies()
}

// releaseCopySlot ends the request or the slot of holder, if any.
func (s *Scheduler) releaseCopySlot(holder *Switcher) {
	isHolder := func(other *Switcher) bool { return other == holder }
	s.queued, s.running = slices.DeleteFunc(s.queued, isHolder), slices.DeleteFunc(s.running, isHolder)
	s.startQueuedCopies()
	s.updatePreemption()
}

// startQueuedCopies prefers a target that receives no copy yet, since targets build
// their contexts in parallel.
func (s *Scheduler) startQueuedCopies() {
	hasFreeTarget := func(waiting *Switcher) bool {
		return !slices.ContainsFunc(s.running, func(other *Switcher) bool { return other.IsTarget(waiting.attempt.targetID) })
	}
	for len(s.running) < max(1, maxCopyCount/s.config.LoopCount) && len(s.queued) > 0 {
		s.startQueuedCopy(max(0, slices.IndexFunc(s.queued, hasFreeTarget)))
	}
}

func (s *Scheduler) startQueuedCopy(index int) (started *Switcher) {
	started = s.queued[index]
	s.queued, s.running = slices.Delete(s.queued, index, index+1), append(s.running, started)
	started.startCopy()
	return started
}
