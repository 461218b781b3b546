package wal

import (
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/handoffdb/handoffdb/internal/base/poller"
)

// channelWaiter is a writerWaiter that works with the clock of package synctest.
type channelWaiter struct {
	signals chan struct{}
	timer   *time.Timer
}

func getFakeClockOptions(fileSystem vfs.FS) Options {
	options, waiter := getTestOptions(fileSystem), &channelWaiter{signals: make(chan struct{}, 1)}
	options.waiter, waiter.timer = waiter, time.AfterFunc(math.MaxInt64, waiter.Signal)
	return options
}

func (w *channelWaiter) Run(body func()) { body() }

func (w *channelWaiter) JoinPoller(*poller.Poller) {}

func (w *channelWaiter) Signal() {
	select {
	case w.signals <- struct{}{}:
	default:
	}
}

func (w *channelWaiter) SignalAfter(delay time.Duration) { w.timer.Reset(delay) }

func (w *channelWaiter) WaitUntil(isDone func() bool) {
	for !isDone() {
		<-w.signals
	}
}

func (w *channelWaiter) Close() error {
	w.timer.Stop()
	return nil
}
