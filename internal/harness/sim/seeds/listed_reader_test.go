package seeds

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// runListedReaderSeed lists read-only transactions on one partition, and then changes its leader.
// The status of each listed ID must be committed.
func runListedReaderSeed(seed uint64, trace io.Writer) sim.Result {
	return sim.RunScenario(seed, trace, func(c *sim.Cluster) {
		s := startScript(c, sim.NewScriptConfig())
		leaderID, responseLoss := s.LocatePartition(1).LeaderId, sim.DrawElement(c.Scheduler, 0, 0.5, 1)
		responses := c.Network.AddFilter(false, func(p *sim.Packet) bool {
			response, _ := p.Message.(*api.Response)
			return (response.GetEpoch() != 0 || response.GetRecordRequired()) && c.DrawBool(responseLoss)
		})
		var readers []*sim.Future
		for range c.DrawInt(1, 8) {
			readers = append(readers, c.Control.StartTask(func() error {
				reader := s.Store.Begin()
				s.RequireValue(reader, sim.FirstKey, "")
				c.SleepFor(c.DrawDuration(0, 200*time.Millisecond))
				return reader.Commit(s.NewContext())
			}))
		}
		c.SleepFor(c.DrawDuration(0, 100*time.Millisecond))
		listing, err := c.CallNode(leaderID, &api.Request{PartitionId: 1, Body: &api.Request_ListTransactions{ListTransactions: &api.ListTransactions{}}})
		c.RequireSuccess("list the transactions", err)
		c.SleepFor(c.DrawDuration(0, 100*time.Millisecond))
		c.Network.RemoveFilter(responses)
		if c.DrawBool(0.3) {
			leaderID = leaderID%3 + 1
			s.TransferLeader(1, leaderID)
		}
		if c.DrawBool(0.8) {
			restartNode(s, leaderID)
		}
		s.WaitForAll("a reader", readers)
		for _, listed := range listing.Transactions {
			s.RequireStatus(client.TransactionID(listed.Id), client.StatusCommitted)
			c.Counters["listed_readers"]++
		}
	})
}

func TestListedReaderSeeds(t *testing.T) {
	t.Parallel()
	runSeeds(t, runListedReaderSeed, *sim.SeedCount, strings.Fields("listed_readers contexts_rebuilt"))
}
