package membership

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// routesRun is a large cluster whose clients pay between its partitions.
type routesRun struct{ *sim.ScaleRun }

func formatPartitionKey(index int) []byte { return fmt.Appendf(nil, "account/%010d", index-1) }

// countRedirects runs paymentCount payments at 2,500 per second, and returns the
// redirects that they caused. Each writes two keys, for a fifth of them on two partitions.
func (r routesRun) countRedirects(name string, database *client.Client, paymentCount int) int {
	const arrivalInterval = 400 * time.Microsecond
	initialCount := database.GetStatistics().Redirects
	var payments []*sim.Future
	for index := range paymentCount {
		payerIndex := r.Random.IntN(r.PartitionCount)
		payeeIndex := payerIndex
		if index%5 == 0 {
			payeeIndex = r.Random.IntN(r.PartitionCount)
		}
		payer, payee := fmt.Appendf(formatPartitionKey(payerIndex), "/%d", index), fmt.Appendf(formatPartitionKey(payeeIndex), "/%d+", index)
		payments = append(payments, r.Control.StartTask(func() error {
			return database.Apply(r.Control.Ctx, client.Put(payer, nil), client.Put(payee, nil))
		}))
		r.SleepFor(arrivalInterval)
	}
	for _, payment := range payments {
		r.RequireSuccess("pay", r.WaitForTask("a payment", payment))
	}
	count := int(database.GetStatistics().Redirects - initialCount)
	r.T.Logf("%d nodes, %s: %d redirects in %d payments", len(r.Machines), name, count, paymentCount)
	return count
}

func TestClientsLearnLeadersPerNode(t *testing.T) {
	t.Parallel()
	// A client that learns one leader per redirect has about 20 redirects per node at
	// its start, and 35 after a drain.
	const maxRedirectsPerNode, maxDrainRedirects = 4, 10
	nodeCount := *sim.ScaleNodeCount
	outcome := sim.RunScenario(*sim.FirstSeed, nil, func(c *sim.Cluster) {
		c.MaxEventCount, c.Network.Latency = math.MaxUint64, time.Millisecond
		r := routesRun{&sim.ScaleRun{Cluster: c, T: t, PartitionCount: nodeCount * sim.PartitionsPerNode}}
		r.StartFounders(nodeCount)
		r.WaitForLeaders()
		c.SleepFor(time.Second)

		newCount := r.countRedirects("new client", c.Control.ConnectClient(c.GetClientConfig()), r.PartitionCount)
		preloaded := c.Control.ConnectClient(c.GetClientConfig())
		c.RequireSuccess("preload", preloaded.Preload(c.Control.Ctx))
		preloadedCount := r.countRedirects("preloaded client", preloaded, r.PartitionCount/2)
		c.RequireSuccess("drain", c.Control.ConnectAdmin().Drain(c.Control.Ctx, 2))
		drainCount := r.countRedirects("after a drain", preloaded, r.PartitionCount)

		c.Require(newCount <= maxRedirectsPerNode*nodeCount, "a new client had %d redirects, expected at most %d per node", newCount, maxRedirectsPerNode)
		c.Require(preloadedCount == 0, "a preloaded client had %d redirects, expected 0", preloadedCount)
		c.Require(drainCount <= maxDrainRedirects, "a drain caused %d redirects, expected at most %d", drainCount, maxDrainRedirects)
	})
	if outcome.Failure != nil {
		t.Fatal(outcome.Failure)
	}
}
