package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

func TestCloseEndsRunThatWaitsForBusyKey(t *testing.T) {
	runScenario(t, func(s *scenario) {
		busy := newAborted(api.AbortCause_ABORT_CAUSE_CONFLICT)
		busy.BusyKey = &api.BusyKey{Key: []byte("a"), RetryAfterMs: 60_000, RerunScheduled: true}
		s.SetFallback(func(string, *api.Request) *api.Response { return busy })
		s.requireEndAtClose(func() error { return s.client.Delete(s.ctx, []byte("a")) })
	})
}

func TestCloseEndsCallThatBacksOff(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.expect("p1 read get(a)", &api.Response{Error: &api.Error{Code: api.ErrorCode_ERROR_CODE_OVERLOADED, RetryAfterMs: 60_000}})
		s.requireEndAtClose(func() error {
			_, _, err := s.client.Get(s.ctx, []byte("a"))
			return err
		})
	})
}

// requireEndAtClose closes the client during call, which must then return ErrClosed at once.
func (s *scenario) requireEndAtClose(call func() error) {
	startTime := time.Now()
	time.AfterFunc(time.Second, func() { s.client.Close() })
	require.ErrorIs(s.T, call(), ErrClosed)
	require.Equal(s.T, time.Second, time.Since(startTime))
}
