package poller

import (
	"time"

	"github.com/handoffdb/handoffdb/internal/base/eventloop"
)

// loopTask is the state of one loop. Its mutable fields belong to the poller's mutex.
type loopTask struct {
	*eventloop.Loop
	poller *Poller
	// isScheduled is set while the loop is ready or running, so only one worker runs it at a time.
	isScheduled bool
	// deadline is the time of the next turn of a loop that is not scheduled, and otherwise NoDeadline.
	deadline time.Duration
}

// NewLoop returns one of the loops that New has counted. Run starts its first turn.
func (p *Poller) NewLoop() *eventloop.Loop {
	t := &loopTask{poller: p}
	t.Loop = eventloop.New(p.clock, t.wakeLoop)
	t.SetSharingCheck(t.isOtherWorkNext)
	p.loops = append(p.loops, t)
	t.wakeLoop()
	return t.Loop
}

// wakeLoop makes a system call only if a worker is waiting for the queue.
func (t *loopTask) wakeLoop() {
	p := t.poller
	p.mutex.Lock()
	needsSignal := !t.isScheduled && p.isPolling
	t.queueLocked()
	p.mutex.Unlock()
	if needsSignal {
		p.queue.signal()
	}
}

// isOtherWorkNext holds only for a lightly loaded node, where a packet costs more than a turn.
func (t *loopTask) isOtherWorkNext() bool {
	p := t.poller
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.hasReadyTaskLocked() || len(p.idleWorkers) < len(p.workers)-1 || p.clock()-t.Now() >= maxSharedDuration {
		return false
	}
	next := p.ready[p.firstReadyIndex].loop
	return next != nil && next.GetBacklog() > 0 && next.GetBacklog() < maxSharedBacklog
}

func (t *loopTask) queueLocked() {
	if !t.isScheduled {
		t.isScheduled, t.deadline = true, eventloop.NoDeadline
		t.poller.ready = append(t.poller.ready, task{loop: t})
	}
}

// endTurnLocked takes the result of RunTurn. It finds the callbacks for which wakeLoop was called during the turn.
func (t *loopTask) endTurnLocked(deadline, now time.Duration) {
	if t.isScheduled, t.deadline = false, deadline; deadline <= now || t.GetBacklog() > 0 {
		t.queueLocked()
	}
}
