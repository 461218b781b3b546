package engine

import (
	"testing"
	"time"
)

func TestReadMonitorFollowsShareOfSlowReads(t *testing.T) {
	var monitor readMonitor
	for _, phase := range []struct {
		slowPercent int
		expected    bool
	}{{1, false}, {10, true}, {100, true}, {1, false}} {
		for index := range 10_000 {
			duration := time.Microsecond
			if index%100 < phase.slowPercent {
				duration = time.Millisecond
			}
			monitor.recordGet()
			monitor.recordFileRead(4<<10, duration)
		}
		if actual := monitor.isReadingFromDisk(); actual != phase.expected {
			t.Errorf("isReadingFromDisk() = %t with %d%% slow reads, expected %t", actual, phase.slowPercent, phase.expected)
		}
	}
}
