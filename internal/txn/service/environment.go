package service

import (
	"fmt"
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/cluster/wallclock"
)

// Settings are the thresholds of a Manager.
type Settings struct {
	// SpillBytes is the size at which a transaction's buffered writes on one
	// partition move through the log into intents.
	SpillBytes int
	// EscalationBytes is the size at which a transaction's read locks of one mode
	// on one partition become one range lock.
	EscalationBytes int
	// BulkBytes is the size of one handoff chunk and of one intent resolution batch.
	BulkBytes int
	// StepBytes is how much a request or its entry may read in one turn, as measured by
	// storage.Meter. Further work is done in later turns or entries.
	StepBytes int
	// CleanupCount is the number of records that one cleanup entry visits.
	CleanupCount int
	// AbortFenceDelay is how far the abort fence of a partition with an exhausted disk stays behind the clock.
	// An older transaction cannot begin to use the partition.
	AbortFenceDelay time.Duration
	// FencedAbortCount is the number of further aborts after which that fence rises, so that
	// occasional refusals end no other transaction.
	FencedAbortCount uint64
	// BufferBytes bounds the memory of all transactions and unanswered requests on one event
	// loop. Past half of it transactions spill earlier; past all of it new ones are refused.
	BufferBytes int
	// Retention is how long outcomes are kept.
	Retention time.Duration
}

// retentionTickCount is the number of retention ticks per retention period.
// An outcome outlives the retention by at most a few of them.
const retentionTickCount = 32

// GetRetentionTickInterval returns the time between two logpb.RetentionTick entries of a partition.
func (s Settings) GetRetentionTickInterval() time.Duration { return s.Retention / retentionTickCount }

// Environment is what all leaders on one event loop share. A copy would escape the loop's limits.
type Environment struct {
	_        [0]sync.Mutex // Makes go vet report a copy.
	Settings Settings
	Loop     *eventloop.Loop
	Runtime  env.Runtime
	Metrics  *metrics.Counters
	// GetClampedTime returns the wall time that may advance a partition's clock. See package wallclock.
	GetClampedTime func() int64
	ClockPeak      *wallclock.Peak
	// ClusterTag is the cluster's current tag, or 0 if it is unknown.
	ClusterTag api.TransactionTag
	// SigningKey is the result of api.ClusterRecord.DeriveSigningKey.
	SigningKey api.SigningKey
	// GetRoute returns the route of a partition in the node's directory, or nil.
	GetRoute func(partitionID uint64) *api.Route

	// memoryBytes is the estimated memory of all transactions and unanswered requests.
	memoryBytes int
	reads       readQueue
}

// AddMemoryBytes counts the memory of a transaction, or of an unanswered request wherever it waits.
func (e *Environment) AddMemoryBytes(delta int) { e.memoryBytes += delta }

// GetMemoryBytes returns the sum of all AddMemoryBytes.
func (e *Environment) GetMemoryBytes() int { return e.memoryBytes }

// IsMemoryFull reports whether the loop refuses new transactions and new waiters.
func (e *Environment) IsMemoryFull() bool { return e.GetMemoryBytes() >= e.Settings.BufferBytes }

// DescribeMemoryLimit returns the reason of a refusal while IsMemoryFull holds.
func (e *Environment) DescribeMemoryLimit() string {
	return fmt.Sprintf("an event loop has reached its limit of %d bytes for locks, buffered writes and unanswered requests", e.Settings.BufferBytes)
}
