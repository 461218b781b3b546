package metrics

import (
	"math"
	"testing"
	"time"
)

func TestRateFollowsRecentIncreaseAcrossPausesOfObservation(t *testing.T) {
	const step, expectedRate = 100 * time.Millisecond, 50.0
	var meter RateMeter
	now, total := time.Hour, 0.0
	for range 2 {
		for range 2*ratePeriod/step + 3 {
			now, total = now+step, total+expectedRate*step.Seconds()
			meter.Observe(total, now)
		}
		if actual := meter.GetRate(total, now); math.Abs(actual-expectedRate) > 1 {
			t.Errorf("rate is %v, expected %v", actual, expectedRate)
		}
		now += time.Minute
		if actual := meter.GetRate(total, now); actual != 0 {
			t.Errorf("rate is %v after a minute without an increase, expected 0", actual)
		}
	}
}
