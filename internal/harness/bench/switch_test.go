package bench

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

func TestShardsSpreadSwitchesOverInterval(t *testing.T) {
	for shard, expected := range map[workload.Shard]time.Duration{
		workload.AllPartitions: time.Minute,
		{Index: 0, Count: 60}:  time.Second,
		{Index: 1, Count: 60}:  2 * time.Second,
		{Index: 59, Count: 60}: time.Minute,
	} {
		if actual := getFirstSwitchDelay(shard, time.Minute); actual != expected {
			t.Errorf("getFirstSwitchDelay(%+v) = %v, expected %v", shard, actual, expected)
		}
	}
}
