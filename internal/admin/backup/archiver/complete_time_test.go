package archiver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

// The idle shard follows the timestamp of the busy one four rounds later.
func TestCompleteTimeWaitsForAllShardsWhileTimestampsAreAhead(t *testing.T) {
	const second, delayRoundCount = int64(time.Second), 4
	for name, lead := range map[string]int64{"ahead": 3600 * second, "exact": 0} {
		t.Run(name, func(t *testing.T) {
			s := &supervisor{}
			for round := int64(1); round < 3*maxPendingRoundCount; round++ {
				now, expected := round*second, round*second
				s.shards = []*api.ShardProgress{{Timestamp: now + lead, CompleteTime: now}, {Timestamp: now + lead, CompleteTime: now}}
				if lead != 0 {
					s.shards[1].Timestamp, expected = now+lead-delayRoundCount*second, max(round-delayRoundCount, 1)*second
				}
				shards, _ := s.getProgress()
				require.Equal(t, expected, min(shards[0].CompleteTime, shards[1].CompleteTime), "round %d", round)
			}
		})
	}
}
