package recovery

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// Some nodes monitor no metadata replica. The machines of those replicas lose power at crashDelay, and then refuse no connection.
func TestStopOfWholeClusterDoesNotRetryReceipts(t *testing.T) {
	t.Parallel()
	const maxStopDuration = 4 * time.Second
	config, _ := sim.NewConfigWithPartitions(10)
	config.NodeCount, config.KeepsReceipts = 30, true
	for _, crashDelay := range []time.Duration{0, 20 * time.Millisecond, time.Second} {
		t.Run(fmt.Sprint(crashDelay), func(t *testing.T) {
			result := sim.RunScenario(*sim.FirstSeed, sim.GetTraceWriter(), func(c *sim.Cluster) {
				c.StartNodes(config)
				s := &sim.Script{Cluster: c, Store: c.Control.ConnectClient(c.GetClientConfig()), Admin: c.Control.ConnectAdmin()}
				s.WaitUntilHealthy()
				s.SleepFor(2 * time.Second)
				metadataIDs := s.LocatePartition(api.MetadataPartitionID).Partition.Voters
				var stops []*sim.Future
				s.RequireMaxDuration("the stop", maxStopDuration, func() {
					for _, m := range s.Machines {
						stop := &sim.Future{}
						// A simulated leader drains until its timeout, even if no peer can take over.
						if m.Process.Node.GetLeaderCount() == 0 {
							stops = append(stops, stop)
						}
						m.TerminateProcess(func() { stop.IsDone = true })
					}
					s.SleepFor(crashDelay)
					for _, id := range metadataIDs {
						s.GetMachine(id).CrashProcess(sim.CrashPowerLoss)
					}
					s.WaitForAll("the stop", stops)
				})
			})
			if result.Failure != nil {
				t.Fatal(result.Failure)
			}
		})
	}
}
