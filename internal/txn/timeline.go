package txn

import (
	"bytes"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/txn/lock"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

const (
	// slowDuration is the time on one partition from which a transaction is logged as slow.
	slowDuration = 100 * time.Millisecond
	// maxBlockerCount bounds the holders that are visited for one waiter.
	maxBlockerCount = 16
)

// phase is what a transaction spends its time on. See api.SlowTransaction.
type phase uint8

const (
	phaseIdle phase = iota
	phaseAdmission
	phaseQueue
	phaseLockWait
	phaseExecution
	phaseReplication
	phaseCount
)

// timeline divides a transaction's time on this leader into phases. A handoff omits it.
type timeline struct {
	client string
	// details is nil for most transactions.
	details        *timelineDetails
	durations      [phaseCount]time.Duration
	phaseStartTime time.Duration
	phase          phase
	// isStarted is set from a request until the commit, prepare or abort.
	isStarted bool
}

type timelineDetails struct {
	// caller is api.TransactionHeader.Caller.
	caller string
	// awaitedKey is that of the current or last phaseLockWait.
	awaitedKey     []byte
	longestWait    time.Duration
	longestWaitKey []byte
	// blockedCount requests have had to wait for the transaction, the first at firstBlockTime
	// and the last for blockedKey.
	blockedCount   uint32
	firstBlockTime time.Duration
	blockedKey     []byte
}

func (t *timeline) ensureDetails() *timelineDetails {
	if t.details == nil {
		t.details = &timelineDetails{}
	}
	return t.details
}

func (t *timeline) describeClient() string {
	if t.details == nil || t.details.caller == "" {
		return t.client
	}
	return t.details.caller + " through " + t.client
}

// phaseRecorder keeps the timelines of one partition's transactions.
type phaseRecorder struct {
	leader *service.Leadership
	locks  *lock.Table[*transaction]
	queues *keyQueues
	// slowLog is that of the loop.
	slowLog *slowLog
}

// listBlockers returns up to maxBlockerCount holders that c waits for.
func (r *phaseRecorder) listBlockers(c *transaction) (blockers []*transaction) {
	for holder := range r.locks.ListBlockers(&c.Owner) {
		if blockers = append(blockers, holder.Value); len(blockers) == maxBlockerCount {
			break
		}
	}
	return slices.Compact(blockers)
}

func (r *phaseRecorder) enterPhase(c *transaction, next phase) {
	t, now := &c.timeline, r.leader.Loop.Now()
	duration := now - t.phaseStartTime
	if t.isStarted {
		t.durations[t.phase] += duration
	}
	if t.phase == phaseLockWait {
		if duration >= t.details.longestWait {
			t.details.longestWait, t.details.longestWaitKey = duration, t.details.awaitedKey
		}
		if queue := r.queues.queuesByKey[string(t.details.awaitedKey)]; queue != nil {
			queue.contention.recordEvent(now).waitTime += duration
		}
	}
	t.phase, t.phaseStartTime = next, now
}

// recordRequest must precede the assignment of call to c.
func (r *phaseRecorder) recordRequest(c *transaction, call Call, header *api.TransactionHeader) {
	t := &c.timeline
	if t.client = call.GetClient(); header.Caller != "" && len(header.Caller) <= api.MaxClientNameBytes {
		t.ensureDetails().caller = header.Caller
	}
	if c.call != nil || c.state != stateOpen {
		return
	}
	now := r.leader.Loop.Now()
	arrivalTime := min(call.GetArrivalTime(), now)
	if !t.isStarted {
		t.isStarted = true
		t.durations[phaseAdmission] = time.Duration(min(max(call.GetRequest().AdmissionWaitUs, 0), api.MaxTimeout.Microseconds())) * time.Microsecond
	}
	t.durations[t.phase] += max(arrivalTime-t.phaseStartTime, 0)
	t.durations[phaseQueue] += now - arrivalTime
	t.phase, t.phaseStartTime = phaseExecution, now
}

// recordExecution follows each execution of the call of c.
func (r *phaseRecorder) recordExecution(c *transaction) {
	t := &c.timeline
	if !c.IsWaiting() {
		if t.phase == phaseLockWait {
			r.enterPhase(c, phaseExecution)
		}
		return
	}
	key := c.GetAwaitedLock().Key
	if t.phase == phaseLockWait && bytes.Equal(t.details.awaitedKey, key) {
		return
	}
	r.enterPhase(c, phaseLockWait)
	t.ensureDetails().awaitedKey = key
	for _, blocker := range r.listBlockers(c) {
		details := blocker.timeline.ensureDetails()
		if details.blockedCount++; details.blockedCount == 1 {
			details.firstBlockTime = r.leader.Loop.Now()
		}
		details.blockedKey = key
	}
}

// recordCallEnd follows the removal of the call of c, for its response or for its record.
func (r *phaseRecorder) recordCallEnd(c *transaction) {
	if c.hasRecord() {
		r.enterPhase(c, phaseReplication)
	} else {
		r.enterPhase(c, phaseIdle)
	}
}

// recordEnd logs c if it was slow. Its client waits for nothing here after the first such call.
func (r *phaseRecorder) recordEnd(c *transaction, state api.TransactionState) {
	t := &c.timeline
	if r.enterPhase(c, phaseIdle); !t.isStarted {
		return
	}
	if t.isStarted = false; state != api.TransactionState_TRANSACTION_STATE_ABORTED {
		r.queues.baseline.recordHoldTime(t.durations[phaseIdle]+t.durations[phaseExecution]+t.durations[phaseReplication], t.phaseStartTime)
	}
	var total time.Duration
	for _, duration := range t.durations {
		total += duration
	}
	r.countPhases(t, metrics.PhaseIdleMicroseconds)
	if total >= slowDuration {
		r.countPhases(t, metrics.SlowPhaseIdleMicroseconds)
		r.logSlowTransaction(c, state, total)
	}
}

// countPhases adds the durations of t to the consecutive counters from firstEvent.
func (r *phaseRecorder) countPhases(t *timeline, firstEvent metrics.Event) {
	for index, duration := range t.durations {
		if duration > 0 {
			r.leader.Metrics.Add(firstEvent+metrics.Event(index), duration.Microseconds())
		}
	}
}
