package interruptible

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// minBlockedDuration is how long a call runs before it counts as blocked.
const minBlockedDuration = time.Second

type trackerKey struct{}

// tracker has a pendingCall for each call in progress, oldest first.
type tracker struct {
	mutex sync.Mutex
	calls list.List
}

type pendingCall struct {
	path      string
	startTime time.Time
}

// WithTracking returns a context whose calls FindBlockedPath reports.
func WithTracking(ctx context.Context) context.Context {
	return context.WithValue(ctx, trackerKey{}, &tracker{})
}

func trackCall(ctx context.Context, path string) (endCall func()) {
	t, isTracked := ctx.Value(trackerKey{}).(*tracker)
	if !isTracked {
		return func() {}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	element := t.calls.PushBack(pendingCall{path, time.Now()})
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.calls.Remove(element)
	}
}

// FindBlockedPath returns the path of the oldest blocked call in a context of WithTracking, or "".
func FindBlockedPath(ctx context.Context) string {
	t, isTracked := ctx.Value(trackerKey{}).(*tracker)
	if !isTracked {
		return ""
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if oldest := t.calls.Front(); oldest != nil && time.Since(oldest.Value.(pendingCall).startTime) >= minBlockedDuration {
		return oldest.Value.(pendingCall).path
	}
	return ""
}
