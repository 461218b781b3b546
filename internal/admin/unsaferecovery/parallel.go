package unsaferecovery

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/handoffdb/handoffdb/internal/base/platform"
)

const (
	// maxParallelCount bounds the short requests in progress. A node's resumptions share its flushes and syncs.
	maxParallelCount = 512
	// scansPerNode bounds the reads of outcomes, whose pages each delay payments by a millisecond.
	scansPerNode = 8
)

// stage is one step of a run, for each of totalCount partitions or nodes.
type stage struct {
	name           string
	totalCount     int
	completedCount atomic.Int64
}

// Progress describes the current step of a Runner. It is safe for concurrent use.
type Progress struct{ current atomic.Pointer[stage] }

// String implements fmt.Stringer.
func (p *Progress) String() string {
	current := p.current.Load()
	if current == nil {
		return "surveying the nodes"
	}
	return fmt.Sprintf("%s: %d of %d", current.name, current.completedCount.Load(), current.totalCount)
}

func (p *Progress) startStage(name string, totalCount int) *stage {
	started := &stage{name: name, totalCount: totalCount}
	p.current.Store(started)
	return started
}

// runParallel calls task for each of elements, up to workerCount at once, and counts the successes in
// current. It starts no task after the first error, which it returns once all others have ended.
func runParallel[T any](ctx context.Context, current *stage, workerCount int, elements []T, task func(T) error) error {
	var nextIndex atomic.Int64
	var firstErr atomic.Pointer[error]
	runTasks := func(context.Context, int) error {
		for index := nextIndex.Add(1) - 1; index < int64(len(elements)) && firstErr.Load() == nil; index = nextIndex.Add(1) - 1 {
			if err := task(elements[index]); err != nil {
				firstErr.CompareAndSwap(nil, &err)
			} else {
				current.completedCount.Add(1)
			}
		}
		return nil
	}
	if workerCount = min(workerCount, len(elements)); workerCount > 1 {
		platform.RunTasks(ctx, platform.NoTaskTimeout, make([]struct{}, workerCount), runTasks)
	} else {
		_ = runTasks(ctx, 0)
	}
	if err := firstErr.Load(); err != nil {
		return *err
	}
	return nil
}
