package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

func TestSizesAreRenewedOneAtATime(t *testing.T) {
	const valueBytes, spansPerReplica = 1000, 3
	config := newScriptConfig()
	config.splitKeys = []string{"m", "n", "o", "p", "q", "r", "s"}
	config.settings.WriteBufferBytes = 0
	runScript(t, config, func(s *script) {
		listReplicas := func() []*api.ReplicaStatus {
			status, err := s.admin.GetNodeStatus(s.newContext(), 1)
			s.requireSuccess("get the status", err)
			return status.Replicas
		}
		listReplicas()
		for _, key := range config.splitKeys {
			s.putValue([]byte(key), string(make([]byte, valueBytes)))
		}
		s.sleepFor(3 * time.Second)
		node := s.getMachine(1).process
		node.estimateCount = 0
		listReplicas()
		s.require(node.estimateCount <= spansPerReplica, "one status request made %d estimates, expected at most %d", node.estimateCount, spansPerReplica)
		s.waitUntil("the sizes include the rows", func() error {
			for _, replica := range listReplicas() {
				if partition := replica.Route.Partition; len(partition.Start) > 0 && replica.RowBytes < valueBytes {
					return fmt.Errorf("partition %d has %d bytes of rows", partition.Id, replica.RowBytes)
				}
			}
			return nil
		})
	})
}
