package server

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/base/poller"
	"github.com/handoffdb/handoffdb/internal/disk/wal"
	"github.com/handoffdb/handoffdb/internal/transport"
)

// systemRuntime implements env.Runtime with the operating system.
type systemRuntime struct {
	cpuSampler
	disk *diskMonitor
	// control drives the control loop, which a node creates first, and data all other loops.
	control, data *poller.Poller
	controlLoop   *eventloop.Loop
	collector     collectorPacer
}

func newRuntime(disk *diskMonitor, dataLoopCount int) (*systemRuntime, error) {
	startTime := time.Now()
	clock := func() time.Duration { return time.Since(startTime) }
	control, controlErr := poller.New(clock, 1)
	data, dataErr := poller.New(clock, dataLoopCount+1) // The log's writer joins it.
	return &systemRuntime{disk: disk, control: control, data: data}, errors.Join(controlErr, dataErr)
}

// countEventQueues counts the queues of the two pollers, of their workers, and of the log's writer.
func countEventQueues(dataLoopCount int) int { return 2 + (dataLoopCount + 2) + 1 }

// start runs the loops, once the node is constructed.
func (r *systemRuntime) start(log *wal.Log, isPreempting func() bool) {
	r.collector = collectorPacer{isPreempting: isPreempting, setGCPercent: debug.SetGCPercent}
	go r.control.Run(context.Background())
	go r.data.Run(context.Background())
	log.JoinPoller(r.data)
	go r.data.PaceRuntimeMonitor()
	r.controlLoop.Post(func() { r.watchDataLoops(log, log.GetPosition()) })
}

func (r *systemRuntime) NewLoop() *eventloop.Loop {
	if r.controlLoop != nil {
		return r.data.NewLoop()
	}
	r.controlLoop = r.control.NewLoop()
	return r.controlLoop
}

// selectPoller returns the poller that reads conn. Pings never wait for a data loop.
func (r *systemRuntime) selectPoller(conn *transport.Conn) *poller.Poller {
	if conn.IsPeer() && conn.GetClass() == env.ClassControl {
		return r.control
	}
	return r.data
}

func (r *systemRuntime) Go(job func()) { go job() }

func (r *systemRuntime) GetWallTime() int64 { return time.Now().UnixNano() }

func (r *systemRuntime) GetRandom() uint64 { return rand.Uint64() }

func (r *systemRuntime) GetDiskState() api.DiskState { return r.disk.getState() }

func (r *systemRuntime) GetFreeDiskBytes() uint64 { return r.disk.freeBytes.Load() }

// watchDataLoops runs at the wall times of the pings, so that an idle node wakes once for both. It counts
// the node as busy from about 100 log writes a second, where occupying a processor begins to save wake-ups.
func (r *systemRuntime) watchDataLoops(log env.Log, previousPosition uint64) {
	const minBusyBytes = 10 * 4096
	delay, position := poller.MonitorInterval-time.Duration(r.GetWallTime())%poller.MonitorInterval, log.GetPosition()
	r.controlLoop.After(delay, func() { r.watchDataLoops(log, position) })
	r.collector.updateTarget()
	r.data.WatchWorkers(position-previousPosition >= minBusyBytes)
}
