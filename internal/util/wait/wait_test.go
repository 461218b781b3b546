package wait

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestUntil(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errNotReady, readyTime := errors.New("not ready"), time.Now().Add(time.Minute)
		check := func() error {
			if time.Now().Before(readyTime) {
				return errNotReady
			}
			return nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if err := Until(ctx, time.Second, check); !errors.Is(err, context.DeadlineExceeded) || !errors.Is(err, errNotReady) {
			t.Errorf("Until with a timeout = %v, expected the timeout and %q", err, errNotReady)
		}
		if err := Until(t.Context(), time.Second, check); err != nil || !time.Now().Equal(readyTime) {
			t.Errorf("Until = %v at %v, expected nil at %v", err, time.Now(), readyTime)
		}
	})
}
