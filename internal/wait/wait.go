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
