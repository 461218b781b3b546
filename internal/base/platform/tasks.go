package platform

import (
	"context"
	"math"
	"sync/atomic"
	"time"
)

// taskPollInterval is short against the timeouts of administrative work.
const taskPollInterval = 10 * time.Millisecond

// NoTaskTimeout makes RunTasks wait until its tasks or its context end.
const NoTaskTimeout = time.Duration(math.MaxInt64 / 2)

// RunTasks calls task for all elements concurrently, cancels the calls after
// timeout, and returns their errors once all have returned.
func RunTasks[T any](ctx context.Context, timeout time.Duration, elements []T, task func(ctx context.Context, index int) error) []error {
	system := FromContext(ctx)
	taskContext, cancel := context.WithCancel(ctx)
	defer cancel()
	errs := make([]error, len(elements))
	var finishedCount atomic.Int64
	for index := range elements {
		system.Go(func() {
			errs[index] = task(taskContext, index)
			finishedCount.Add(1)
		})
	}
	for deadline := system.GetMonotonicTime() + timeout; finishedCount.Load() < int64(len(elements)); {
		if system.GetMonotonicTime() >= deadline {
			cancel()
		}
		_ = system.Sleep(context.WithoutCancel(ctx), taskPollInterval) // The context never ends.
	}
	return errs
}
