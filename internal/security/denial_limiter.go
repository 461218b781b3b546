package security

import (
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// maxDenialsPerSecond bounds the CPU time that one connection's denials take, since they pass no admission.
const maxDenialsPerSecond = 1000

// DenialLimiter slows down a connection whose requests are denied. The zero value is ready, and safe for concurrent use.
type DenialLimiter struct {
	mutex sync.Mutex
	// limiter is nil until the first denial.
	limiter *rate.Limiter
	delay   time.Duration
}

// RecordDenial does not block.
func (l *DenialLimiter) RecordDenial() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.limiter == nil {
		l.limiter = rate.NewLimiter(maxDenialsPerSecond, maxDenialsPerSecond)
	}
	l.delay = l.limiter.Reserve().Delay()
}

// PauseReader blocks the connection's reader while its denials exceed maxDenialsPerSecond.
func (l *DenialLimiter) PauseReader() {
	l.mutex.Lock()
	delay := l.delay
	l.delay = 0
	l.mutex.Unlock()
	time.Sleep(delay)
}
