package client

import "sync/atomic"

// commitOrder is the highest commit timestamp that a Client has received. Each commit carries it, so
// that feeds and archives have the client's commits in their order, although the leaders' clocks differ.
type commitOrder struct{ timestamp atomic.Int64 }

func (o *commitOrder) getTimestamp() int64 { return o.timestamp.Load() }

func (o *commitOrder) recordCommit(timestamp int64) {
	for previous := o.timestamp.Load(); previous < timestamp && !o.timestamp.CompareAndSwap(previous, timestamp); {
		previous = o.timestamp.Load()
	}
}
