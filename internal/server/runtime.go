package server

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
)

// systemRuntime implements env.Runtime with the operating system.
type systemRuntime struct {
	disk      *diskMonitor
	startTime time.Time
	// started holds back the loops until the node is constructed.
	started chan struct{}
}

func newRuntime(disk *diskMonitor) *systemRuntime {
	return &systemRuntime{disk: disk, startTime: time.Now(), started: make(chan struct{})}
}

// start runs the loops.
func (r *systemRuntime) start() { close(r.started) }

func (r *systemRuntime) NewLoop() *eventloop.Loop {
	wakeups := make(chan struct{}, 1)
	loop := eventloop.New(func() time.Duration { return time.Since(r.startTime) }, func() {
		select {
		case wakeups <- struct{}{}:
		default:
		}
	})
	go func() {
		<-r.started
		loop.Run(context.Background(), wakeups)
	}()
	return loop
}

func (r *systemRuntime) Go(job func()) { go job() }

func (r *systemRuntime) GetWallTime() int64 { return time.Now().UnixNano() }

func (r *systemRuntime) GetRandom() uint64 { return rand.Uint64() }

func (r *systemRuntime) GetDiskState() api.DiskState { return r.disk.getState() }
