package api

import "time"

// MaxDeadlineMargin is the most by which a leader ends a lock wait before the request's deadline.
const MaxDeadlineMargin = 250 * time.Millisecond

// MaxPriorityOffset is how far the clock behind TransactionHeader.Priority may be from a node's before the
// client corrects it. It exceeds the offset of one node whose wrong clock is clamped.
const MaxPriorityOffset = 300 * time.Millisecond

// GetLockWaitTimeout returns the part of a request's timeout in which it may wait for locks. The
// rest is left for the commit, or for logging and delivering the refusal.
func GetLockWaitTimeout(timeout time.Duration) time.Duration {
	const marginDivisor = 4
	return timeout - min(timeout/marginDivisor, MaxDeadlineMargin)
}

// ConvertToMilliseconds rounds timeout up to a number of milliseconds from 1 to MaxTimeout.
func ConvertToMilliseconds(timeout time.Duration) uint32 {
	return uint32(max((min(timeout, MaxTimeout) + time.Millisecond - 1).Milliseconds(), 1))
}
