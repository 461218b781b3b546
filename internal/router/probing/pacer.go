// Package probing limits how often a client asks other nodes whether a silent leader has been replaced.
package probing

import (
	"sync"
	"time"
)

const (
	// SilenceInterval is how long a request may be unanswered before other nodes
	// are consulted. It is the most that a client adds to a silent failover, while
	// the other nodes answer promptly.
	SilenceInterval = 100 * time.Millisecond
	// probeRoundTripFactor is the time between a partition's probes, in round trips of
	// the last one. Round trips of up to 12 ms leave it at SilenceInterval.
	probeRoundTripFactor = 8
	// resendRoundTripFactor is the least time before a resend, in the same unit. Round
	// trips of up to 31 ms leave it at minResendInterval.
	resendRoundTripFactor = 32
	// maxSilenceInterval bounds what a client adds to a silent failover of a busy cluster.
	maxSilenceInterval = 4 * time.Second
)

// Pacer spaces a client's probes for one partition. A leader may be silent because
// it has failed, or because the cluster is busy. Probes at a fixed rate from thousands
// of clients would keep it busy, so they slow down with their responses. See
// journal/overload.md.
type Pacer struct {
	mutex sync.Mutex
	// sendTime is that of the last probe, and interval 0 before the first.
	sendTime, interval time.Duration
	// roundTrip is that of the last answered probe.
	roundTrip time.Duration
}

// AcquireProbe reports whether a probe may be sent now. If so, it doubles the interval
// until RecordResponse.
func (p *Pacer) AcquireProbe(now time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// Calls ask once per SilenceInterval, so round to the nearest of those times.
	overdue := now - p.sendTime - p.interval
	if p.interval != 0 && overdue < -SilenceInterval/2 {
		return false
	}
	if p.interval == 0 || overdue > maxSilenceInterval {
		p.interval, p.roundTrip = SilenceInterval, 0
	}
	p.sendTime, p.interval = now, min(2*p.interval, maxSilenceInterval)
	return true
}

// RecordResponse derives the interval from the roundTrip of a probe.
func (p *Pacer) RecordResponse(roundTrip time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.interval, p.roundTrip = min(max(probeRoundTripFactor*roundTrip, SilenceInterval), maxSilenceInterval), roundTrip
}

// IsPrompt reports whether the last answered probe left the interval at its minimum.
func (p *Pacer) IsPrompt() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return probeRoundTripFactor*p.roundTrip <= SilenceInterval
}

// GetResendTimeout returns how long a request may be queued rather than lost.
func (p *Pacer) GetResendTimeout() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return resendRoundTripFactor * p.roundTrip
}
