package server

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/base/poller"
	"github.com/handoffdb/handoffdb/internal/transport"
)

// systemRuntime implements env.Runtime with the operating system.
type systemRuntime struct {
	disk      *diskMonitor
	startTime time.Time
	// pollers has one element per loop. The first is that of the control loop, which a node creates first.
	pollers []*poller.Poller
	loops   []*eventloop.Loop
	// connectionCount distributes the connections over the data loops.
	connectionCount atomic.Uint64
}

func newRuntime(disk *diskMonitor, dataLoopCount int) (_ *systemRuntime, err error) {
	r := &systemRuntime{disk: disk, startTime: time.Now(), pollers: make([]*poller.Poller, 1+dataLoopCount)}
	for index := range r.pollers {
		if r.pollers[index], err = poller.New(); err != nil {
			return nil, err
		}
	}
	return r, nil
}

// start runs the loops, once the node is constructed.
func (r *systemRuntime) start() {
	for index, loop := range r.loops {
		go r.pollers[index].Run(context.Background(), loop)
	}
}

func (r *systemRuntime) NewLoop() *eventloop.Loop {
	loop := eventloop.New(func() time.Duration { return time.Since(r.startTime) }, r.pollers[len(r.loops)].Wake)
	r.loops = append(r.loops, loop)
	return loop
}

// selectPoller returns the poller that reads conn. Pings never pass through a data loop.
func (r *systemRuntime) selectPoller(conn *transport.Conn) *poller.Poller {
	if conn.IsPeer() && conn.GetClass() == env.ClassControl {
		return r.pollers[0]
	}
	return r.pollers[1+r.connectionCount.Add(1)%uint64(len(r.pollers)-1)]
}

func (r *systemRuntime) Go(job func()) { go job() }

func (r *systemRuntime) GetWallTime() int64 { return time.Now().UnixNano() }

func (r *systemRuntime) GetRandom() uint64 { return rand.Uint64() }

func (r *systemRuntime) GetDiskState() api.DiskState { return r.disk.getState() }

// paceRuntimeMonitor counts the node as busy from about 100 log writes a second, where occupying a
// processor begins to save wake-ups.
func paceRuntimeMonitor(log env.Log) {
	const minBusyBytes = 10 * 4096
	position := log.GetPosition()
	poller.PaceRuntimeMonitor(func() bool {
		previous := position
		position = log.GetPosition()
		return position-previous >= minBusyBytes
	})
}
