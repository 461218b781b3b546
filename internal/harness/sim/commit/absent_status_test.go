package commit

import (
	"errors"
	"fmt"
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/router"
)

func TestStatusQueriesOfAbsentPartitionsShareTheirSurveys(t *testing.T) {
	t.Parallel()
	const queryCount, partitionCount = 1000, 40
	config := sim.NewScriptConfig()
	for index := range partitionCount - 2 {
		config.SplitKeys = append(config.SplitKeys, fmt.Sprintf("y%02d", index))
	}
	sim.RunScriptSeeds(t, config, 1, func(s *sim.Script) {
		requestCount := 0
		s.Network.AddFilter(false, func(p *sim.Packet) bool {
			if request, _ := p.Message.(*api.Request); request.GetPartitionId() != 0 {
				requestCount++
			}
			return false
		})
		var queries []*sim.Future
		for index := range uint64(queryCount) {
			id := api.NewTransactionTag(s.Store.GetClusterIdentity()).Mark(api.NewTransactionID(s.Control.GetWallTime(), index, 1000+index))
			queries = append(queries, s.Control.StartTask(func() error {
				if status, err := s.Store.GetStatus(s.NewContext(), id); !errors.Is(err, router.ErrAbsentPartition) {
					return fmt.Errorf("the status is %q with error %w, expected an absent partition", status, err)
				}
				return nil
			}))
		}
		s.WaitForAll("the queries", queries)
		s.Require(requestCount < 5*queryCount, "%d queries sent %d requests to %d partitions", queryCount, requestCount, partitionCount)
	})
}
