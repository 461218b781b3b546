package congestion

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRoundTripThatVariesWithoutQueueDoesNotKeepLimitLow(t *testing.T) {
	const demandCount, probeCount = 200, 100
	for seed := range uint64(50) {
		random, control, variation := rand.New(rand.NewPCG(seed, 0)), limitController{limit: noLimit}, pathVariation{}
		base, now, lowCount := time.Millisecond, time.Duration(0), 0
		for range probeCount {
			roundTrip := time.Duration(100+random.IntN(200)) * time.Millisecond
			now += roundTrip
			base = control.recordProbe(probeResult{1, roundTrip, min(control.limit, demandCount)}, base, control.limit < demandCount, &variation, now)
			if control.limit <= 2*minLimit {
				lowCount++
			}
		}
		require.Less(t, lowCount, probeCount/10, "seed %d", seed)
	}
}

func TestLongDelayWithoutOwnQueueDoesNotAccumulateWaitingCalls(t *testing.T) {
	// A call with a timeout of 5 s is refused after a wait of 3 s. maxWaitingCount is the arrivals of half that time.
	const callsPerSecond, maxWaitingCount = 400, 600
	for name, getDelay := range map[string]func(now time.Duration) time.Duration{
		"growing": func(now time.Duration) time.Duration { return min(150*time.Millisecond+now/4, 700*time.Millisecond) },
		"steep":   func(now time.Duration) time.Duration { return min(350*time.Millisecond+now/2, 900*time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			control, variation := limitController{limit: noLimit}, pathVariation{}
			base, waitingCount := 10*time.Millisecond, int64(0)
			for now := time.Duration(0); now < 20*time.Second; {
				roundTrip := getDelay(now)
				waitingCount += int64(callsPerSecond * roundTrip.Seconds())
				exchangeCount := min(control.limit, waitingCount)
				now, waitingCount = now+roundTrip, waitingCount-exchangeCount
				require.Less(t, waitingCount, int64(maxWaitingCount), "at %v, with a limit of %d", now, control.limit)
				base = control.recordProbe(probeResult{1, roundTrip, exchangeCount}, base, waitingCount > 0, &variation, now)
			}
		})
	}
}
