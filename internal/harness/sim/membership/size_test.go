package membership

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestSizesAreRenewedOneAtATime(t *testing.T) {
	t.Parallel()
	const valueBytes, spansPerReplica = 1000, 3
	config := sim.NewScriptConfig()
	config.SplitKeys = []string{"m", "n", "o", "p", "q", "r", "s"}
	config.Settings.WriteBufferBytes = 0
	sim.RunScript(t, config, func(s *sim.Script) {
		listReplicas := func() []*api.ReplicaStatus {
			status, err := s.Admin.GetNodeStatus(s.NewContext(), 1)
			s.RequireSuccess("get the status", err)
			return status.Replicas
		}
		listReplicas()
		for _, key := range config.SplitKeys {
			s.PutValue([]byte(key), string(make([]byte, valueBytes)))
		}
		s.SleepFor(3 * time.Second)
		node := s.GetMachine(1).Process
		node.EstimateCount = 0
		listReplicas()
		s.Require(node.EstimateCount <= spansPerReplica, "one status request made %d estimates, expected at most %d", node.EstimateCount, spansPerReplica)
		s.WaitUntil("the sizes include the rows", func() error {
			for _, replica := range listReplicas() {
				if partition := replica.Route.Partition; len(partition.Start) > 0 && replica.RowBytes < valueBytes {
					return fmt.Errorf("partition %d has %d bytes of rows", partition.Id, replica.RowBytes)
				}
			}
			return nil
		})
	})
}
