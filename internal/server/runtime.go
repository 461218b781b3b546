package server

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/handoffdb/handoffdb/internal/eventloop"
)

const (
	// The disk counts as full with less than the smaller of these two reserves,
	// which leave room to finish started transactions, flushes and compactions.
	reserveBytes    = 1 << 30
	reserveFraction = 10
	// diskCheckInterval is shorter than the time in which writes use the reserve.
	diskCheckInterval = 500 * time.Millisecond
)

// systemRuntime implements env.Runtime with the operating system.
type systemRuntime struct {
	dataDirectory string
	logger        *slog.Logger
	startTime     time.Time
	// started holds back the loops until the node is constructed.
	started    chan struct{}
	isDiskFull atomic.Bool
}

func newRuntime(dataDirectory string, logger *slog.Logger) *systemRuntime {
	return &systemRuntime{dataDirectory: dataDirectory, logger: logger, startTime: time.Now(), started: make(chan struct{})}
}

// start runs the loops and the disk check.
func (r *systemRuntime) start() {
	r.checkDisk()
	close(r.started)
	go func() {
		for range time.Tick(diskCheckInterval) {
			r.checkDisk()
		}
	}()
}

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

func (r *systemRuntime) IsDiskFull() bool { return r.isDiskFull.Load() }

// checkDisk updates isDiskFull. A file system that cannot be examined counts as full.
func (r *systemRuntime) checkDisk() {
	var usage unix.Statfs_t
	err := unix.Statfs(r.dataDirectory, &usage)
	freeBytes := usage.Bavail * uint64(usage.Bsize)
	requiredBytes := min(reserveBytes, usage.Blocks*uint64(usage.Bsize)/reserveFraction)
	isFull := err != nil || freeBytes < requiredBytes
	switch wasFull := r.isDiskFull.Swap(isFull); {
	case isFull && !wasFull:
		r.logger.Error("disk is full: refusing new writes", "free_bytes", freeBytes, "required_bytes", requiredBytes, "error", err)
	case wasFull && !isFull:
		r.logger.Info("disk has space again", "free_bytes", freeBytes)
	}
}
