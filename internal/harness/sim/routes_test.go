package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

// routesRun is a large cluster whose clients pay between its partitions.
type routesRun struct{ *scaleRun }

func formatPartitionKey(index int) []byte { return fmt.Appendf(nil, "account/%010d", index-1) }

// countRedirects runs paymentCount payments at 2,500 per second, and returns the
// redirects that they caused. Each writes two keys, for a fifth of them on two partitions.
func (r routesRun) countRedirects(name string, database *client.Client, paymentCount int) int {
	const arrivalInterval = 400 * time.Microsecond
	initialCount := database.GetStatistics().Redirects
	var payments []*future
	for index := range paymentCount {
		payerIndex := r.random.IntN(r.partitionCount)
		payeeIndex := payerIndex
		if index%5 == 0 {
			payeeIndex = r.random.IntN(r.partitionCount)
		}
		payer, payee := fmt.Appendf(formatPartitionKey(payerIndex), "/%d", index), fmt.Appendf(formatPartitionKey(payeeIndex), "/%d+", index)
		payments = append(payments, r.control.startTask(func() error {
			return database.Apply(r.control.ctx, client.Put(payer, nil), client.Put(payee, nil))
		}))
		r.sleepFor(arrivalInterval)
	}
	for _, payment := range payments {
		r.requireSuccess("pay", r.waitForTask("a payment", payment))
	}
	count := int(database.GetStatistics().Redirects - initialCount)
	r.t.Logf("%d nodes, %s: %d redirects in %d payments", len(r.machines), name, count, paymentCount)
	return count
}

func TestClientsLearnLeadersPerNode(t *testing.T) {
	// A client that learns one leader per redirect has about 20 redirects per node at
	// its start, and 35 after a drain.
	const maxRedirectsPerNode, maxDrainRedirects = 4, 10
	nodeCount := *scaleNodeCount
	outcome := runScenario(*firstSeed, nil, func(c *cluster) {
		c.maxEventCount, c.network.latency = math.MaxUint64, time.Millisecond
		r := routesRun{&scaleRun{cluster: c, t: t, partitionCount: nodeCount * partitionsPerNode}}
		r.startFounders(nodeCount)
		r.waitForLeaders()
		c.sleepFor(time.Second)

		newCount := r.countRedirects("new client", c.control.connectClient(c.getClientConfig()), r.partitionCount)
		preloaded := c.control.connectClient(c.getClientConfig())
		c.requireSuccess("preload", preloaded.Preload(c.control.ctx))
		preloadedCount := r.countRedirects("preloaded client", preloaded, r.partitionCount/2)
		c.requireSuccess("drain", c.control.connectAdmin().Drain(c.control.ctx, 2))
		drainCount := r.countRedirects("after a drain", preloaded, r.partitionCount)

		c.require(newCount <= maxRedirectsPerNode*nodeCount, "a new client had %d redirects, expected at most %d per node", newCount, maxRedirectsPerNode)
		c.require(preloadedCount == 0, "a preloaded client had %d redirects, expected 0", preloadedCount)
		c.require(drainCount <= maxDrainRedirects, "a drain caused %d redirects, expected at most %d", drainCount, maxDrainRedirects)
	})
	if outcome.failure != nil {
		t.Fatal(outcome.failure)
	}
}
