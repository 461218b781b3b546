// Package wait sleeps and polls in real time, until a context ends. Code that
// also runs in the simulator must use package platform instead.
package wait

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// Sleep returns after duration, or earlier with the error of ctx.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// SleepUntil is Sleep with a deadline. It starts no timer if deadline has passed.
func SleepUntil(ctx context.Context, deadline time.Time) error {
	if delay := time.Until(deadline); delay > 0 {
		return Sleep(ctx, delay)
	}
	return ctx.Err()
}

// Until calls check every interval until it returns nil. If ctx ends first, the
// error wraps the cause and the last error of check.
func Until(ctx context.Context, interval time.Duration, check func() error) error {
	for {
		err := check()
		if err == nil {
			return nil
		}
		if Sleep(ctx, interval) == nil {
			continue
		}
		if cause := context.Cause(ctx); !errors.Is(err, cause) {
			return fmt.Errorf("%w: %w", cause, err)
		}
		return err
	}
}
