package bench

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

func TestMeasureGapsCoversOutageThatOutlastsAction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Probes of partition 1 abort from the start of the action until 70 ms later.
		var outageEnd atomic.Int64
		probe := func(_ context.Context, target partition) error {
			isDown := target.id == 1 && time.Now().UnixNano() < outageEnd.Load()
			time.Sleep(2 * time.Millisecond)
			if isDown {
				return &client.AbortedError{Cause: client.ErrContextLost}
			}
			return nil
		}
		gaps, err := measureGaps(t.Context(), []partition{{id: 1}, {id: 2}}, probe, 0, func() error {
			time.Sleep(time.Millisecond)
			outageEnd.Store(time.Now().Add(70 * time.Millisecond).UnixNano())
			time.Sleep(10 * time.Millisecond)
			return nil
		})
		if expected := []time.Duration{72 * time.Millisecond, 2 * time.Millisecond}; err != nil || !slices.Equal(gaps, expected) {
			t.Errorf("measureGaps = %v, %v, expected %v", gaps, err, expected)
		}
	})
}
