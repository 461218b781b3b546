package console

import (
	"strings"
	"time"

	"github.com/handoffdb/handoffdb/internal/metrics"
)

// sample describes the whole cluster between two polls.
type sample struct {
	UnixMilliseconds int64   `json:"time"`
	Seconds          float64 `json:"seconds"`
	CommitCount      uint64  `json:"commits"`
	// The latencies are in milliseconds, and 0 without commits.
	MedianLatency float64 `json:"p50_ms"`
	TailLatency   float64 `json:"p99_ms"`
	SwitchCount   uint64  `json:"switches"`
	FailoverCount uint64  `json:"failovers"`
	HandoffCount  uint64  `json:"handed_off"`
	RebuildCount  uint64  `json:"rebuilt"`
	// AbortCount omits rollbacks and failed conditions, which applications cause.
	AbortCount uint64 `json:"aborts"`
}

func newSample(endTime time.Time, duration time.Duration, increases map[string]uint64) sample {
	s := sample{
		UnixMilliseconds: endTime.UnixMilli(), Seconds: duration.Seconds(),
		SwitchCount: increases["takeovers_planned"], FailoverCount: increases["takeovers_unplanned"],
		HandoffCount: increases["contexts_handed_off"], RebuildCount: increases["contexts_rebuilt"],
	}
	for event, count := range increases {
		if strings.HasPrefix(event, "aborts_") && event != "aborts_rollback" && event != "aborts_condition" {
			s.AbortCount += count
		}
	}
	buckets := make([]uint64, len(metrics.CommitLatencyBounds)+1)
	for index := range buckets {
		buckets[index] = increases[metrics.GetCommitLatencyName(index)]
		s.CommitCount += buckets[index]
	}
	if s.CommitCount > 0 {
		s.MedianLatency = estimateLatency(buckets, 0.5*float64(s.CommitCount))
		s.TailLatency = estimateLatency(buckets, 0.99*float64(s.CommitCount))
	}
	return s
}

// estimateLatency returns the milliseconds of the commit at rank, which is positive,
// by linear interpolation inside its bucket. The last bucket yields its lower bound.
func estimateLatency(buckets []uint64, rank float64) float64 {
	lowerBound := 0.0
	for index, bound := range metrics.CommitLatencyBounds {
		upperBound, count := bound.Seconds()*1000, float64(buckets[index])
		if rank <= count {
			return lowerBound + (upperBound-lowerBound)*rank/count
		}
		lowerBound, rank = upperBound, rank-count
	}
	return lowerBound
}
