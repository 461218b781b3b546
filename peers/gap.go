package main

import (
	"errors"
	"sync"
	"time"
)

// gapRecorder finds the longest time without a commit that overlaps an event. It
// is safe for concurrent use.
type gapRecorder struct {
	mutex sync.Mutex
	// eventStart and eventEnd are zero until the event has started and ended.
	eventStart, eventEnd time.Time
	lastCommitTime       time.Time
	longestGap           time.Duration
	// hasRecovered is set by the first commit of a payment that began after eventEnd.
	hasRecovered bool
}

func (g *gapRecorder) recordEventStart(now time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.eventStart = now
}

func (g *gapRecorder) recordEventEnd(now time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.eventEnd = now
}

func (g *gapRecorder) recordCommit(beginTime, commitTime time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.hasRecovered || commitTime.Before(g.lastCommitTime) {
		return
	}
	if !g.eventStart.IsZero() {
		if g.lastCommitTime.IsZero() {
			g.lastCommitTime = g.eventStart
		}
		g.longestGap = max(g.longestGap, commitTime.Sub(g.lastCommitTime))
	}
	g.lastCommitTime = commitTime
	g.hasRecovered = !g.eventEnd.IsZero() && beginTime.After(g.eventEnd)
}

// getLongestGap fails until a payment that began after the event has committed.
func (g *gapRecorder) getLongestGap() (time.Duration, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.hasRecovered {
		return 0, errors.New("no payment has begun and committed since the event")
	}
	return g.longestGap, nil
}
