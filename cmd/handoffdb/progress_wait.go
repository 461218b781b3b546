package main

import (
	"context"
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/platform"
)

// limitProgressWait yields the items of read, and fails if neither an item nor a part of a large response
// arrives for timeout. 0 is unlimited.
func limitProgressWait[Item any](ctx context.Context, subject string, timeout time.Duration, read func(context.Context) iter.Seq2[Item, error]) iter.Seq2[Item, error] {
	if timeout == 0 {
		return read(ctx)
	}
	return func(yield func(Item, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		wait := &progressWait{ctx: ctx, cancel: cancel, timeout: timeout}
		wait.startWait()
		defer wait.endWait()
		for item, err := range read(ctx) {
			if isExpired := wait.endWait(); isExpired {
				err = fmt.Errorf("the %s has made no progress for %v; see --timeout and \"handoffdb diagnose\"", subject, timeout)
			}
			if !yield(item, err) || err != nil {
				return
			}
			wait.startWait()
		}
	}
}

// progressWait cancels ctx after a whole timeout of one wait in which platform.GetTransferredBytes has not changed.
type progressWait struct {
	ctx     context.Context
	cancel  func()
	timeout time.Duration

	mutex sync.Mutex
	timer *time.Timer
	// deadline is zero between waits, and transferredBytes is the count when it was set.
	deadline         time.Time
	transferredBytes int64
	isExpired        bool
}

func (w *progressWait) startWait() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.setDeadlineLocked()
}

func (w *progressWait) setDeadlineLocked() {
	w.deadline, w.transferredBytes = time.Now().Add(w.timeout), platform.GetTransferredBytes(w.ctx)
	if w.timer == nil {
		w.timer = time.AfterFunc(w.timeout, w.checkDeadline)
	} else {
		w.timer.Reset(w.timeout)
	}
}

func (w *progressWait) endWait() (isExpired bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.timer.Stop()
	w.deadline = time.Time{}
	return w.isExpired
}

func (w *progressWait) checkDeadline() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case w.deadline.IsZero() || time.Now().Before(w.deadline):
	case platform.GetTransferredBytes(w.ctx) != w.transferredBytes:
		w.setDeadlineLocked()
	default:
		w.isExpired = true
		w.cancel()
	}
}
