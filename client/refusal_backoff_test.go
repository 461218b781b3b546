package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowAttemptDoesNotLengthenRefusalDelay(t *testing.T) {
	const retryAfter, attemptDuration = 50 * time.Millisecond, 2 * time.Second
	var backoff refusalBackoff
	var now time.Duration
	for _, expected := range []time.Duration{retryAfter, retryAfter, 2 * retryAfter, 4 * retryAfter} {
		delay, canRetry := backoff.getDelay(&OverloadedError{RetryAfter: retryAfter}, now)
		require.True(t, canRetry)
		require.Equal(t, expected, delay)
		now += delay + attemptDuration
	}
}
