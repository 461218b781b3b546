package gateway

import (
	"context"
	"sync/atomic"
)

// maxIdleWorkerCount bounds the stacks that remain after a burst.
const maxIdleWorkerCount = 256

// workerPool starts each task at once, on an idle goroutine if there is one. A new goroutine
// would copy its growing stack several times during a call.
type workerPool struct {
	// ctx ends the idle workers.
	ctx       context.Context
	tasks     chan func()
	idleCount atomic.Int32
}

func (p *workerPool) startTask(task func()) {
	select {
	case p.tasks <- task:
	default:
		go func() {
			for next := task; next != nil; next = p.waitForTask() {
				next()
			}
		}()
	}
}

// waitForTask returns nil if the worker is no longer needed.
func (p *workerPool) waitForTask() func() {
	defer p.idleCount.Add(-1)
	if p.idleCount.Add(1) > maxIdleWorkerCount {
		return nil
	}
	select {
	case task := <-p.tasks:
		return task
	case <-p.ctx.Done():
		return nil
	}
}
