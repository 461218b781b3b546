package permits

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform/platformtest"
)

func TestCompletionAdmitsOneWaiterOfDistantUncongestedLoop(t *testing.T) {
	const waiterCount, near, distant = 3, time.Millisecond, 80 * time.Millisecond
	testCases := []struct {
		name          string
		roundTrips    []time.Duration
		freeCount     uint32
		expectedCount int
	}{
		{"distant loop with room", []time.Duration{distant}, 64, 1},
		{"distant full loop", []time.Duration{distant}, 1, 0},
		{"distant loop in congestion", []time.Duration{distant, 2 * distant}, 64, 0},
		{"distant loop after congestion", []time.Duration{distant, 2 * distant, distant + near}, 64, 1},
		{"near loop with room", []time.Duration{near}, 64, 0},
		{"near loop in congestion", []time.Duration{near, distant}, 64, 0},
		{"loop that has become distant", []time.Duration{near, distant, distant}, 64, 1},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runWithFullLoops(t, func(t *testing.T, table *Table, script *platformtest.Script) {
				script.SetFallback(func(string, *api.Request) *api.Response { return nil })
				for index, roundTrip := range testCase.roundTrips {
					getTestLoop(table, 1).fresh.transit.recordRoundTrip(roundTrip, time.Duration(index)*roundTripPeriod)
				}
				results := make(chan error, waiterCount)
				for range waiterCount {
					go func() { results <- acquireAll(script.GetContext(), table.NewSet(0), 1) }()
				}
				synctest.Wait()
				getTestLoop(table, 1).observeCompletion(&api.Response{LoopCount: 1, FreePermitCount: testCase.freeCount})
				synctest.Wait()
				require.Len(t, results, testCase.expectedCount)
				for range testCase.expectedCount {
					require.NoError(t, <-results)
				}
			})
		})
	}
}
