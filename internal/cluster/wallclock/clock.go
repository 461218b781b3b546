// Package wallclock keeps one node's wrong wall clock out of commit timestamps. It only makes a timestamp
// name a time of day: the order of commits, snapshots and feeds follows from the partitions' logical clocks.
//
// Each ping carries its sender's unclamped wall time. A node takes the median of its own clock and those of
// the peers that it has heard in the last second, and clamps its wall time to within MaxOffset of that median.
// It stores the median relative to its monotonic clock, so a jump of its wall clock is clamped at once, and
// the last median stays usable without peers.
//
// With two clocks, the last median is the third value. A new process has none, and uses its peer's. If both
// processes are new, it takes the lower clock, because a partition's clock never returns from a timestamp
// that was too high. That limit remains while the peer is silent, and a ping that is too late for a sample sets
// it too. A cluster of fewer than three nodes keeps no median.
//
// Invariant: while at most one clock is wrong and either of two nodes has had a median, the result of GetTime
// is within MaxOffset + maxRoundTrip/2 of a correct clock.
package wallclock

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

const (
	// MaxOffset is how far a node's time may be from the median. It exceeds the usual error of a
	// sample, so a synchronized clock is used unchanged.
	MaxOffset = 250 * time.Millisecond
	// maxRoundTrip bounds the error of a sample, which is half of it.
	maxRoundTrip = 700 * time.Millisecond
	// sampleLifetime is how long a silent peer's clock counts.
	sampleLifetime = time.Second
	// minClockCount is the least number of clocks of which one can be a minority.
	minClockCount = 3
)

// An origin is the wall time, in Unix nanoseconds, at which this process's monotonic clock was 0. 0 is unknown.
type origin = int64

type sample struct {
	clock, median origin
	receiveTime   time.Duration
}

// Clock is a node's clamped wall clock. GetTime and GetOffset are safe for concurrent use.
// The other methods belong to one goroutine.
type Clock struct {
	Peak Peak

	getWallTime      func() int64
	getMonotonicTime func() time.Duration
	// reference is the center of the permitted range. It equals median unless that is unknown.
	reference       atomic.Int64
	median          origin
	samplesByNodeID map[uint64]sample
	nodeCount       int
}

// New returns a Clock that follows getWallTime until it has a sample. Both functions must be safe for concurrent use.
func New(getWallTime func() int64, getMonotonicTime func() time.Duration) *Clock {
	return &Clock{getWallTime: getWallTime, getMonotonicTime: getMonotonicTime, samplesByNodeID: map[uint64]sample{}, nodeCount: minClockCount}
}

// GetTime returns the clamped wall time in Unix nanoseconds. It may jump in either direction.
func (c *Clock) GetTime() int64 {
	wallTime, reference := c.getWallTime(), c.reference.Load()
	if reference == 0 {
		return wallTime
	}
	referenceTime := reference + int64(c.getMonotonicTime())
	return min(max(wallTime, referenceTime-int64(MaxOffset)), referenceTime+int64(MaxOffset))
}

// GetOffset returns how far the unclamped wall clock is ahead of the median, or 0 if there is no other clock.
func (c *Clock) GetOffset() time.Duration {
	if reference := c.reference.Load(); reference != 0 {
		return time.Duration(c.readOwnOrigin() - reference)
	}
	return 0
}

func (c *Clock) readOwnOrigin() origin { return c.getWallTime() - int64(c.getMonotonicTime()) }

// FillPing adds this node's clock and median to ping.
func (c *Clock) FillPing(ping *peerpb.Ping) {
	ping.WallTime, ping.PeakTime = c.getWallTime(), c.Peak.GetTimestamp()
	if c.median != 0 {
		ping.MedianTime = c.median + int64(c.getMonotonicTime())
	}
}

// HandlePing takes a sample if ping promptly echoes a ping of this process, whose incarnation is given.
func (c *Clock) HandlePing(nodeID uint64, ping *peerpb.Ping, incarnation uint64) {
	c.Peak.RecordTimestamp(ping.PeakTime)
	now := c.getMonotonicTime()
	roundTrip := max(now-time.Duration(ping.EchoTime+ping.EchoDelay), 0)
	if ping.WallTime == 0 || ping.EchoIncarnation != incarnation {
		return
	}
	if roundTrip > maxRoundTrip {
		// The peer has read its clock after the echoed ping was sent.
		if maxOrigin := ping.WallTime - int64(now-roundTrip); c.median == 0 {
			c.reference.Store(min(cmp.Or(c.reference.Load(), c.readOwnOrigin()), maxOrigin))
		}
		return
	}
	sendTime := int64(now - roundTrip/2)
	received := sample{clock: ping.WallTime - sendTime, receiveTime: now}
	if ping.MedianTime != 0 {
		received.median = ping.MedianTime - sendTime
	}
	c.samplesByNodeID[nodeID] = received
	// The ping may let a new process lead before the next interval.
	if c.median == 0 {
		c.UpdateMedian()
	}
}

// SetNodeCount sets the size of the cluster.
func (c *Clock) SetNodeCount(nodeCount int) { c.nodeCount = nodeCount }

// UpdateMedian is called once per ping interval.
func (c *Clock) UpdateMedian() {
	now := c.getMonotonicTime()
	maps.DeleteFunc(c.samplesByNodeID, func(_ uint64, s sample) bool { return now-s.receiveTime > sampleLifetime })
	origins, lastMedian := append(make([]origin, 0, len(c.samplesByNodeID)+2), c.readOwnOrigin()), c.median
	for _, s := range c.samplesByNodeID {
		origins = append(origins, s.clock)
		if c.median == 0 {
			lastMedian = max(lastMedian, s.median)
		}
	}
	if c.nodeCount < minClockCount {
		c.median, lastMedian = 0, 0
	}
	if len(origins) == minClockCount-1 && lastMedian != 0 {
		origins = append(origins, lastMedian)
	}
	slices.Sort(origins)
	reference := origins[(len(origins)-1)/2]
	switch {
	case len(origins) >= minClockCount:
		c.median = reference
	case c.nodeCount == 1:
		reference = 0
	case len(origins) == 1:
		reference = c.reference.Load()
	}
	c.reference.Store(reference)
	// Only a second clock bounds one that is ahead. A timestamp until the next update can be later.
	if len(origins) > 1 || c.nodeCount == 1 {
		c.Peak.RecordTimestamp(c.GetTime() + int64(2*MaxOffset))
	}
}
