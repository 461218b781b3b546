package router

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

func TestKnownRouteIsObservedWithoutWriteLock(t *testing.T) {
	c := newCache(nil)
	c.observeResponse(&api.Response{Route: newWholeRoute()})
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	done := make(chan struct{})
	go func() {
		defer close(done)
		c.observeResponse(&api.Response{Error: &api.Error{Code: api.ErrorCode_ERROR_CODE_NOT_LEADER, Route: newWholeRoute()}})
	}()
	select {
	case <-done:
	case <-time.After(10 * time.Second):
		t.Error("observeResponse waits for a reader, expected no write lock for a known route")
	}
}
