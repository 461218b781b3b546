package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLowerLatencyDoesNotEndPeakEarly(t *testing.T) {
	const peak, lower = 2 * time.Second, 600 * time.Millisecond
	var window latencyWindow
	window.addSample(peak, 0)
	for now := PingInterval; now < sampleLifetime; now += PingInterval {
		window.addSample(lower, now)
		require.Equal(t, peak, window.getHighest(), "at %v", now)
	}
	window.addSample(lower, sampleLifetime)
	require.Equal(t, lower, window.getHighest())
}
