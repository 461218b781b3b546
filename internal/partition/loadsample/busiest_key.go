package loadsample

import (
	"bytes"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// minKeySampleCount is more than chance gives one key of a load that is spread over thousands.
const minKeySampleCount = 5

// FindBusiestKey returns the key of the most requests, or nil if none stands out. It sees only the
// lowest and the highest key of each request.
func (s *Sampler) FindBusiestKey(now time.Duration) (busiest *api.KeyLoad) {
	type keyCounts struct{ sampleCount, requestCount int }
	countsByKey, duration := map[string]keyCounts{}, s.getDuration(now)
	addKey := func(recent *sample, key []byte) {
		counts := countsByKey[string(key)]
		counts = keyCounts{counts.sampleCount + 1, counts.requestCount + recent.weight}
		countsByKey[string(key)] = counts
		if rate := float64(counts.requestCount) / duration.Seconds(); counts.sampleCount >= minKeySampleCount && rate > busiest.GetRequestsPerSecond() {
			busiest = &api.KeyLoad{PartitionId: recent.partitionID, Key: bytes.Clone(key), RequestsPerSecond: rate}
		}
	}
	for recent := range s.listRecent(now) {
		if recent.partitionID == api.MetadataPartitionID {
			continue
		}
		if addKey(recent, recent.minKey); !bytes.Equal(recent.minKey, recent.maxKey) {
			addKey(recent, recent.maxKey)
		}
	}
	return busiest
}
