package service

import (
	"fmt"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

const (
	// RetryInterval spaces the repetitions of wounds, resolution rounds and other waits.
	RetryInterval = 100 * time.Millisecond
	// AbandonedDelay is how long a transaction stays prepared before its outcome is
	// forced although its lease may be valid. It exceeds a failover with a client-side rebuild.
	AbandonedDelay = 2 * time.Second
	// SweepInterval spaces the sweeps, which check the deadlines of all transactions.
	SweepInterval = 500 * time.Millisecond
	// MaxClockLead is how far another partition may move a partition's clock past
	// the wall clock. It exceeds any skew, and keeps the clock from overflowing.
	MaxClockLead = 100 * 365 * 24 * time.Hour
	// maxClientLead is how far a client may move a partition's clock past the wall time.
	maxClientLead = time.Second
	// maxClientStep is how far a client may move a clock that is further ahead already. It covers the commits
	// by which such clocks differ. A step takes a replication round, so steps cannot outrun the wall time.
	maxClientStep = 10 * time.Microsecond
	// maxPeakLead covers a million commits of a clock that is at the wallclock.Peak. Only a new leadership raises that.
	maxPeakLead = time.Millisecond
)

// Leadership is one uninterrupted period in which a replica leads its partition. It starts from the
// applied state of all earlier terms, and all its proposals pass through Propose. A service can
// therefore decide a request before logging it, and applying an entry checks nothing.
type Leadership struct {
	*Environment
	// Proposer supplies the methods that Leadership does not override.
	Proposer
	// Partition is the applied state.
	Partition   *storage.Partition
	PartitionID uint64

	runWoken  func()
	sweepTime time.Duration
	// proposedClock is the partition's clock after the latest proposal is applied.
	proposedClock int64
	isFrozen      bool
}

// NewLeadership returns a Leadership that is not frozen. It calls runWoken at the end of
// each callback that it wraps, to resume the requests whose locks that callback has released.
func NewLeadership(environment *Environment, partition *storage.Partition, proposer Proposer, runWoken func()) Leadership {
	environment.ClockPeak.RecordTimestamp(partition.State.Clock)
	return Leadership{
		Environment: environment, Proposer: proposer, Partition: partition, PartitionID: partition.State.Partition.Id, runWoken: runWoken,
		// The first Tick sweeps, or frequent switches would postpone every expiry.
		sweepTime: environment.Loop.Now() - SweepInterval,
	}
}

// Freeze precedes the seal of a handoff, and the end of the leadership.
func (l *Leadership) Freeze() { l.isFrozen = true }

// IsFrozen reports whether nothing may be proposed or changed any more. Only proposals that are
// already in the log may still be answered.
func (l *Leadership) IsFrozen() bool { return l.isFrozen }

// StartSweepIfDue reports whether SweepInterval has passed since it last reported true.
func (l *Leadership) StartSweepIfDue() (isDue bool) {
	now := l.Loop.Now()
	if isDue = now-l.sweepTime >= SweepInterval; isDue {
		l.sweepTime = now
	}
	return isDue
}

// RequestSweep makes the next sweep due now.
func (l *Leadership) RequestSweep() { l.sweepTime = l.Loop.Now() - SweepInterval }

// RunWoken must end each callback that may have released locks, unless l has wrapped it.
func (l *Leadership) RunWoken() { l.runWoken() }

// SkipIfFrozen wraps a callback that may change transactions or propose.
func (l *Leadership) SkipIfFrozen(callback func()) func() {
	return func() {
		if !l.isFrozen {
			callback()
			l.runWoken()
		}
	}
}

// Propose logs command, and calls applied after the storage has applied it.
func (l *Leadership) Propose(command *logpb.Command, applied func(storage.Effects)) {
	l.proposedClock = storage.AdvanceClock(l.GetProposedClock(), command)
	l.Proposer.Propose(command, func(effects storage.Effects) {
		applied(effects)
		l.runWoken()
	})
}

// ScheduleBulk calls propose when an entry of byteCount bytes may be proposed, unless l is frozen by then.
func (l *Leadership) ScheduleBulk(byteCount int, propose func()) {
	l.Proposer.ScheduleBulk(byteCount, l.SkipIfFrozen(propose))
}

// GetProposedClock returns the partition's clock after all proposals so far are applied.
func (l *Leadership) GetProposedClock() int64 { return max(l.proposedClock, l.Partition.State.Clock) }

// RespondAsLeader sends response once a quorum has confirmed the leadership. It is for an answer
// that a deposed leader could get wrong.
func (l *Leadership) RespondAsLeader(call Call, response *api.Response) {
	l.ConfirmLeadership(func() { call.Respond(response) })
}

// GetMaxTimestamp returns the highest timestamp that is accepted from another partition.
func (l *Leadership) GetMaxTimestamp() int64 {
	return max(l.Partition.State.Clock, l.GetClampedTime()+int64(MaxClockLead))
}

// GetMaxClientTimestamp returns the highest timestamp that is accepted from a client.
//
// Invariant: a higher one reaches a clock only after another partition has reported it. No clock
// returns from a timestamp, and all others follow the highest.
func (l *Leadership) GetMaxClientTimestamp() int64 {
	return max(l.Partition.State.Clock+int64(maxClientStep), l.GetClampedTime()+int64(maxClientLead), l.ClockPeak.GetTimestamp()+int64(maxPeakLead))
}

// RejectIfInactive answers call if the cluster has not activated feature, whose plural name is featureName.
func (l *Leadership) RejectIfInactive(call Call, cluster ClusterView, feature format.Feature, featureName string) (isRejected bool) {
	if cluster.IsActive(feature) {
		return false
	}
	// The client resends for a second, in which this node may learn of the activation.
	response := l.NewShedResponse(fmt.Sprintf("%s need format version %d, which is activated once all nodes support it", featureName, feature), MinRetryDelay)
	response.Error.LimitReached = true
	call.Respond(response)
	return true
}
