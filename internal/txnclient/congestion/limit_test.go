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
