package pacing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runSenders lets senderCount senders ask once per period. It returns their repetitions per
// period, and the longest time between two of one sender.
func runSenders(senderCount int) (retryCount int, maxInterval time.Duration) {
	const periodCount = 200
	var pacer Pacer
	sendTimes := make([]time.Duration, senderCount)
	for now := period; now <= periodCount*period; now += period {
		maxInterval = max(maxInterval, now-slices.Min(sendTimes))
		for index, sendTime := range sendTimes {
			if pacer.AllowRetry(now, sendTime) {
				sendTimes[index] = now
				retryCount++
			}
		}
	}
	return retryCount / periodCount, maxInterval
}

func TestFewSendersAreNotDelayed(t *testing.T) {
	_, maxInterval := runSenders(retriesPerPeriod)
	require.Equal(t, period, maxInterval)
}

func TestManySendersHaveBoundedRateAndAllRetry(t *testing.T) {
	for _, senderCount := range []int{500, 5000} {
		retryCount, maxInterval := runSenders(senderCount)
		require.LessOrEqual(t, retryCount, 2*retriesPerPeriod)
		require.LessOrEqual(t, maxInterval, period*time.Duration(senderCount/retriesPerPeriod+1))
	}
}
