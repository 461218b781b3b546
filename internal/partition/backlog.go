package partition

import (
	"time"

	"github.com/handoffdb/handoffdb/internal/base/eventloop"
)

// CallAfterHandling calls done, on some loop, delay after the bulk requests that are now
// queued for partitionID have been handled.
func (s *Set) CallAfterHandling(partitionID uint64, delay time.Duration, done func()) {
	loop := s.getHost(partitionID).Loop
	loop.Schedule(eventloop.ClassBulk, func() { loop.After(delay, done) })
}

// FlushWriteBuffers calls done, on some loop, once the engine has all applied writes.
// Without withHandoffs, a partition that is receiving a handoff keeps its own.
func (s *Set) FlushWriteBuffers(withHandoffs bool, done func()) {
	s.runOnHosts(func(_ int, h *host, finished func()) {
		if withHandoffs {
			h.store.Flush()
		} else {
			h.store.FlushWithoutHandoffs()
		}
		finished()
	}, done)
}
