package wallclock

import "sync/atomic"

// Peak is the highest time that the cluster's clocks are known to have shown. It exceeds the wall time after
// most clocks were corrected backward, and partitions then keep timestamps up to it. It is safe for concurrent use.
type Peak struct{ timestamp atomic.Int64 }

// GetTimestamp returns the peak in Unix nanoseconds, or 0.
func (p *Peak) GetTimestamp() int64 { return p.timestamp.Load() }

// RecordTimestamp takes a median of the clocks, the clock of a partition, or the Peak of a peer.
func (p *Peak) RecordTimestamp(timestamp int64) {
	for previous := p.timestamp.Load(); previous < timestamp && !p.timestamp.CompareAndSwap(previous, timestamp); {
		previous = p.timestamp.Load()
	}
}
