package partition

import (
	"time"

	"github.com/handoffdb/handoffdb/internal/base/eventloop"
)

// CallAfterHandling calls done, on some loop, delay after the bulk requests that are now
// queued for partitionID have been handled.
func (s *ReplicaStore) CallAfterHandling(partitionID uint64, delay time.Duration, done func()) {
	loop := s.getWorker(partitionID).loop
	loop.Schedule(eventloop.ClassBulk, func() { loop.After(delay, done) })
}

// FlushWriteBuffers calls done, on some loop, once the engine has all applied writes.
// Without withHandoffs, a partition that is receiving a handoff keeps its own.
func (s *ReplicaStore) FlushWriteBuffers(withHandoffs bool, done func()) {
	s.runOnWorkers(func(_ int, w *worker, finished func()) {
		if withHandoffs {
			w.store.Flush()
		} else {
			w.store.FlushWithoutHandoffs()
		}
		finished()
	}, done)
}
