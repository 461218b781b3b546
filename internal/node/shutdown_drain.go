package node

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/partition"
)

// redirectGracePeriod lets the redirects reach clients, and lets the new leaders
// commit their first entries with this node's acknowledgement.
const redirectGracePeriod = 250 * time.Millisecond

// DrainState is the result of ShutdownDrain.PollState.
type DrainState int

const (
	// DrainRunning means that the node has leaders, or that other voters lack its handoffs.
	DrainRunning DrainState = iota
	// DrainRedirecting means that no work has been left for less than redirectGracePeriod.
	DrainRedirecting
	// DrainComplete means that the node can stop.
	DrainComplete
	// DrainTimedOut means that the drain has made no progress for api.DrainTimeout.
	DrainTimedOut
)

// ShutdownDrain decides when a node may stop. It is not safe for concurrent use.
type ShutdownDrain struct {
	replicas *partition.ReplicaStore
	// collected is nil while the loops collect the next status.
	collected atomic.Pointer[partition.DrainStatus]

	previous          partition.DrainStatus
	lowestLeaderCount int
	// progressTime is that of the latest progress, and busyTime that of the latest status with work.
	progressTime, busyTime time.Duration
	state                  DrainState
}

// StartShutdownDrain moves all leaders away, until the process ends.
func (n *Node) StartShutdownDrain() *ShutdownDrain {
	n.replicas.StartShutdown()
	n.loop.Post(func() {
		n.isStopping = true
		n.announceDrain()
	})
	drain := &ShutdownDrain{replicas: n.replicas, lowestLeaderCount: math.MaxInt}
	if n.GetLeaderCount() == 0 {
		drain.state = DrainRedirecting
	}
	drain.requestStatus()
	return drain
}

func (d *ShutdownDrain) requestStatus() {
	d.replicas.CollectDrainStatus(func(status partition.DrainStatus) { d.collected.Store(&status) })
}

// PollState takes the time since StartShutdownDrain. It does not wait for the loops, so a
// drain times out even if one of them is blocked.
func (d *ShutdownDrain) PollState(elapsed time.Duration) DrainState {
	if status := d.collected.Swap(nil); status != nil {
		d.observeStatus(*status, elapsed)
		d.requestStatus()
	}
	if d.state != DrainComplete && elapsed-d.progressTime > api.DrainTimeout {
		return DrainTimedOut
	}
	return d.state
}

func (d *ShutdownDrain) observeStatus(status partition.DrainStatus, elapsed time.Duration) {
	if status.LeaderCount < d.lowestLeaderCount || status.ChunkCount > d.previous.ChunkCount || status.BacklogEntryCount < d.previous.BacklogEntryCount {
		d.progressTime = elapsed
	}
	d.previous, d.lowestLeaderCount = status, min(d.lowestLeaderCount, status.LeaderCount)
	switch {
	case status.LeaderCount > 0 || status.BacklogEntryCount > 0:
		d.state, d.busyTime = DrainRunning, elapsed
	case elapsed-d.busyTime < redirectGracePeriod:
		d.state = DrainRedirecting
	default:
		d.state = DrainComplete
	}
}
