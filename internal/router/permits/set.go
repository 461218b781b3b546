package permits

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// assumedPermitCount is the number of calls that proceed at a time while a loop is silent or has
	// not reported its window. Each further call waits for a round trip per loop, also on idle nodes.
	assumedPermitCount = 64
	// maxReservedTime bounds the part of a call's remaining time, otherwise half, that is kept
	// for its execution. A commit that began later might end with an unknown outcome.
	maxReservedTime = time.Second
	// waiterCheckInterval is the timer of a waiting call, which a permit or a new leader wakes.
	waiterCheckInterval = time.Minute
)

// ErrSplit ends the wait of a Set with EndsOnSplit. The call's keys may now belong to another loop.
var ErrSplit = errors.New("the partition has split")

// Set acquires the permits of one transaction's first requests, or of one read. The caller
// sends none of them before it has all, so it holds no lock while it waits. See journal/admission.md.
type Set struct {
	EndsOnSplit bool

	table *Table
	// deadline is the caller's, or 0 for none.
	deadline time.Duration
	// startTime is that of the first wait, plus the time spent waiting for failed leaders.
	// It and staleTime are 0 before the first wait.
	startTime, staleTime time.Duration
	waitDuration         time.Duration
	// first and others are the permits that are held, one per loop. grantedCount of them were granted.
	first        heldPermit
	others       []heldPermit
	grantedCount int
	// passNumber counts the passes, and isCurrent is set if the latest has not waited.
	passNumber int
	isCurrent  bool
	// hasLongQueuePermit is set if one of the permits is from a loop with a long queue.
	hasLongQueuePermit bool
	// isBatch is set for batch work, which assumes no permit and ends only at its deadline.
	isBatch bool
}

type heldPermit struct {
	loop   *remoteLoop
	permit api.Permit
	// passNumber is the latest pass in which Acquire has returned permit.
	passNumber int
}

// NewSet returns an empty set for requests that must end by deadline.
func (t *Table) NewSet(deadline time.Duration) Set {
	return Set{table: t, deadline: deadline}
}

// StartPass reports whether the caller must call Acquire for each of its partitions. It must do
// so again after a wait, during which leaders may have moved to loops that have granted nothing.
func (s *Set) StartPass() (isNeeded bool) {
	isNeeded, s.isCurrent = !s.isCurrent, true
	s.passNumber++
	return isNeeded
}

// Acquire returns the permit for a request to a partition. One permit covers all partitions of
// a loop. If none is available in time, it returns a *RefusalError. After any
// error, the permits of earlier calls are void.
func (s *Set) Acquire(ctx context.Context, partitionID uint64) (api.Permit, error) {
	p := s.table.routes.FindPartition(partitionID)
	s.isBatch = api.GetPriority(ctx) == api.PriorityBatch
	for hasMoved := false; p != nil && !p.IsUnavailable(); hasMoved = true {
		loop := s.table.getLeaderLoop(p, partitionID)
		if held := s.findPermit(loop); held != nil {
			if held.passNumber == s.passNumber {
				break
			}
			held.passNumber = s.passNumber
			return held.permit, nil
		}
		permit, err := api.Permit_PERMIT_UNSPECIFIED, error(nil)
		if !s.isBatch {
			permit = cmp.Or(loop.takeFreePermit(), s.borrowPermit(loop))
		}
		if permit == api.Permit_PERMIT_UNSPECIFIED {
			startTime := s.table.platform.GetMonotonicTime()
			if !hasMoved && !s.isBatch {
				loop.excess.recordArrival(startTime)
			}
			permit, err = s.waitForPermit(ctx, loop, p, partitionID)
			s.waitDuration += s.table.platform.GetMonotonicTime() - startTime
			s.isCurrent = false
		}
		if err != nil {
			s.returnPermits()
			return permit, err
		}
		if permit != api.Permit_PERMIT_UNSPECIFIED {
			s.recordPermit(heldPermit{loop, permit, s.passNumber})
			return permit, nil
		}
	}
	return api.Permit_PERMIT_EXEMPT, nil
}

// borrowPermit lets a transaction wait in only one long queue. Its turns in two would rarely coincide.
func (s *Set) borrowPermit(loop *remoteLoop) api.Permit {
	if s.hasLongQueuePermit && loop.hasLongQueue.Load() && int64(s.table.platform.GetMonotonicTime()) >= loop.borrowTime.Load() {
		return api.Permit_PERMIT_BORROWED
	}
	return api.Permit_PERMIT_UNSPECIFIED
}

// GetWaitDuration returns how long the calls of Acquire have waited.
func (s *Set) GetWaitDuration() time.Duration { return s.waitDuration }

func (s *Set) findPermit(loop *remoteLoop) *heldPermit {
	if s.first.loop == loop {
		return &s.first
	}
	if index := slices.IndexFunc(s.others, func(held heldPermit) bool { return held.loop == loop }); index >= 0 {
		return &s.others[index]
	}
	return nil
}

func (s *Set) recordPermit(held heldPermit) {
	if s.first.loop == nil {
		s.first = held
	} else {
		s.others = append(s.others, held)
	}
	s.hasLongQueuePermit = s.hasLongQueuePermit || held.loop.hasLongQueue.Load() && !s.isBatch
	if held.permit == api.Permit_PERMIT_GRANTED {
		s.grantedCount++
	}
}

// returnPermits passes the permits that the client has waited for to other calls.
func (s *Set) returnPermits() {
	for _, held := range append(s.others, s.first) {
		isRenewal := held.permit == api.Permit_PERMIT_ASSUMED && held.loop.hasLongQueue.Load()
		if (held.permit == api.Permit_PERMIT_GRANTED || isRenewal) && !s.isBatch {
			held.loop.fresh.distributePermits(1, held.permit)
		}
	}
}

// getWaitDeadline returns when the call is refused unless it has all permits.
func (s *Set) getWaitDeadline(ctx context.Context) time.Duration {
	deadline := getEarlierDeadline(s.deadline, s.table.routes.GetDeadline(ctx))
	if deadline == 0 {
		return math.MaxInt64
	}
	return deadline - min((deadline-s.startTime)/2, maxReservedTime)
}

// waitForPermit returns neither a permit nor an error once p no longer belongs to loop.
func (s *Set) waitForPermit(ctx context.Context, loop *remoteLoop, p Partition, partitionID uint64) (api.Permit, error) {
	t := s.table
	now := t.platform.GetMonotonicTime()
	s.startTime, s.staleTime = cmp.Or(s.startTime, now), cmp.Or(s.staleTime, now+maxFreshWait)
	deadline := s.getWaitDeadline(ctx)
	if s.grantedCount == 0 && !s.isBatch {
		if err := loop.checkQueueLength(now, deadline-s.startTime); err != nil {
			return api.Permit_PERMIT_UNSPECIFIED, err
		}
	}
	// The limits must also count the calls that wait for a mutex on their way into the queue.
	loop.joiningCount.Add(1)
	t.waiterCount.Add(1)
	w := &permitWaiter{
		mailbox: t.network.NewMailbox(), partitionID: partitionID, startTime: s.startTime, joinTime: now,
		staleTime: s.staleTime, deadline: deadline, hasOtherPermit: s.grantedCount > 0, isBatch: s.isBatch,
	}
	defer w.mailbox.Close()
	rangeGeneration := p.GetRangeGeneration()
	defer p.GetWatchers().Remove(p.GetWatchers().Add(w.mailbox))
	for loop.addWaiter(w); !w.hasEnded.Load(); now = t.platform.GetMonotonicTime() {
		switch err := t.routes.CheckUsable(ctx); {
		case err != nil:
			loop.cancelWait(w, err)
		case now >= w.deadline:
			loop.cancelWait(w, errLatePermit)
		case s.EndsOnSplit && p.GetRangeGeneration() != rangeGeneration:
			loop.cancelWait(w, ErrSplit)
		case t.getLeaderLoop(p, partitionID) != loop || p.IsUnavailable():
			t.getLeaderLoop(p, partitionID).excess.inheritExcess(&loop.excess, now)
			if loop.cancelWait(w, nil); !loop.isFull.Load() {
				// The wait for a failed leader says nothing about the load of its successor.
				s.staleTime = 0
				s.startTime += max(now-max(w.joinTime, time.Duration(loop.answerTime.Load())), 0)
			}
		case w.isEnding.Load():
			// This returns once the wakeup is complete.
			loop.cancelWait(w, nil)
		default:
			w.mailbox.Receive(ctx, min(w.deadline-now, waiterCheckInterval))
		}
	}
	if w.permit != api.Permit_PERMIT_UNSPECIFIED && now >= w.deadline {
		// A client that is short of processor time resumes the call long after its grant.
		loop.countRefusal()
		return api.Permit_PERMIT_UNSPECIFIED, errLatePermit
	}
	return w.permit, w.err
}

func getEarlierDeadline(first, second time.Duration) time.Duration {
	return min(cmp.Or(first, second), cmp.Or(second, first))
}
