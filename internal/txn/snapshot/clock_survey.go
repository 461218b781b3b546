package snapshot

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// clockSurvey is what a leader has learned of the other partitions' clocks.
type clockSurvey struct {
	maxClock int64
	// nextTime is the earliest time of the next queries.
	nextTime time.Duration
}

// LimitTimestamp returns timestamp if a client may advance a clock to it, and otherwise the highest surveyed clock.
func (s *Service) LimitTimestamp(timestamp int64) int64 {
	if s.verifyTimestamp(timestamp) {
		return timestamp
	}
	return s.clockSurvey.maxClock
}

// verifyTimestamp reports whether a snapshot read may advance the clock to timestamp. If not, it
// queries the other partitions, so that a repetition succeeds if timestamp is one of their clocks.
// A cut advances the clocks itself, so only a snapshot without one needs this.
func (s *Service) verifyTimestamp(timestamp int64) (isVerified bool) {
	const partitionsPerInterval = 128
	survey := &s.clockSurvey
	if timestamp <= max(s.leader.GetMaxClientTimestamp(), survey.maxClock) {
		return true
	}
	if s.leader.Loop.Now() < survey.nextTime {
		return false
	}
	routes := s.Cluster.ListRoutes(nil, nil)
	survey.nextTime = s.leader.Loop.Now() + service.RetryInterval*time.Duration(1+len(routes)/partitionsPerInterval)
	for _, route := range routes {
		if route.Partition.Id != s.leader.PartitionID {
			request := &api.Request{Body: &api.Request_Cut{Cut: &api.Cut{Step: api.CutStep_CUT_STEP_READ_CLOCK}}}
			s.Peers.CallPartition(route.Partition.Id, request, func(response *api.Response) {
				survey.maxClock = max(survey.maxClock, response.CutReply.GetClock())
			})
		}
	}
	return false
}
