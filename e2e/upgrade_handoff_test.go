package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
)

func TestHandoffPassesBetweenReleaseAndCurrentBuild(t *testing.T) {
	// The contexts fill several chunks. Their sizes are on both sides of the limit for packed writes.
	const transactionCount, valueBytesStep = 100, 50
	c := startReleasedCluster(t)
	c.attachToCluster()
	c.requireSuccess(c.Terminate(1))
	c.Nodes[0].Arguments[0] = testbinary.Current.GetPath(t)
	c.restartNodes(1)
	c.waitUntilHealthy()
	c.switchLeaders(2)

	database, err := client.Connect(c.ctx, c.GetClientConfig())
	c.requireSuccess(err)
	defer database.Close()
	transactions, expected := make([]*client.Txn, transactionCount), rows{}
	for index := range transactions {
		transactions[index] = database.Begin(client.WithoutRebuild())
	}
	for round, nodeID := range []uint64{1, 3, 1} {
		for index, txn := range transactions {
			key := fmt.Sprintf("a-%03d-%d", index, round)
			expected[key] = strings.Repeat("v", 1+index*valueBytesStep)
			c.requireSuccess(txn.Put(c.ctx, []byte(key), []byte(expected[key])))
			_, _, err := txn.Get(c.ctx, []byte(key+"-absent"))
			c.requireSuccess(err)
		}
		c.switchLeaders(nodeID)
	}
	for _, txn := range transactions {
		c.requireSuccess(txn.Commit(c.ctx))
	}
	c.requireRows(expected)
}
