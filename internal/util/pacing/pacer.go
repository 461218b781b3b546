// Package pacing bounds the repetitions of unanswered messages on one event loop.
//
// A sender cannot tell a lost message from a queued one. If thousands of senders repeated theirs
// on a timer, the repetitions would lengthen the queue that delays the answers.
package pacing

import "time"

const (
	// period is the time in which a Pacer allows retriesPerPeriod early repetitions. Sending and
	// answering them takes a few percent of a core.
	period           = 100 * time.Millisecond
	retriesPerPeriod = 128
	// lossTimeout is the age at which an unanswered message is repeated in any case.
	lossTimeout = 5 * time.Second
)

// Pacer lets a few senders repeat as often as they ask to, and spaces the repetitions of many
// in proportion to their number. Its zero value is ready. It is not safe for concurrent use.
type Pacer struct {
	periodEndTime time.Duration
	// requestCount and previousCount are the calls of AllowRetry in this period and the one before.
	requestCount, previousCount int
}

// AllowRetry reports whether a message that was last sent at sendTime may be repeated now.
// After false, the caller asks again at its next regular attempt.
func (p *Pacer) AllowRetry(now, sendTime time.Duration) bool {
	// A busy loop asks less often than once per period, so a pause does not reset the count.
	if now >= p.periodEndTime {
		*p = Pacer{periodEndTime: now + period, previousCount: p.requestCount}
	}
	p.requestCount++
	interval := period * time.Duration(max(p.requestCount, p.previousCount)) / retriesPerPeriod
	return p.requestCount <= retriesPerPeriod || now-sendTime >= min(interval, lossTimeout)
}
