package e2e

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// markedKey has a unique value, far from the first and the last block of its table.
const coldValue, markedKey = "cold value", "account03000"

type coldCluster struct {
	*testCluster
	expected rows
	stopLoad func()
}

// startClusterWithColdRows returns a cluster under load. The tables of node 3 have rows of
// partition 1 that nothing reads, and that node is stopped.
func startClusterWithColdRows(t *testing.T) *coldCluster {
	t.Parallel()
	options := localcluster.Options{SplitKeys: []string{"m"}, ServerArguments: []string{"--cache-size=256MiB", "--check-interval=2s"}}
	c := startLocalCluster(t.Context(), t, 2*testTimeout, options)
	c.attachToCluster()
	expected := generateRows("cold", 2<<20)
	for index := range 5000 {
		expected[fmt.Sprintf("account%05d", index)] = coldValue
	}
	expected[markedKey] = rand.Text()
	c.commitRows(expected)
	c.commitInBatches(generateRows("z", 18<<20))
	c.waitForDataFile(3, "state/*.blob")
	c.waitForDataFile(3, "state/*.synced")
	store := c.connect(true)
	load := c.startLoad(2, func(name string) error {
		return store.Apply(c.ctx, client.Add([]byte("load"), 1), client.Put([]byte("n"+name), nil))
	})
	require.Contains(t, c.runCommand("check", "replicas"), "The replicas of all 3 partitions agree")
	c.requireSuccess(c.Terminate(3))
	c.requireCommandFailure("unchecked: partition 1 on node 3", "check", "replicas", "--partitions", "1")
	return &coldCluster{c, expected, func() { load.stop() }}
}

// requireFaultAndRepair starts node 3, and follows the repair in docs/operations.md.
func (c *coldCluster) requireFaultAndRepair(expectedText string) {
	defer c.stopLoad()
	hasAlert := func() bool {
		for _, node := range c.Nodes {
			if status, body := c.fetchPage(node.ID, "/metrics"); status != http.StatusOK || !strings.Contains(body, "\nhandoffdb_partitions_with_faulty_replicas 0\n") {
				return true
			}
		}
		return false
	}
	c.restartNodes(3)
	c.runCommand("node", "wait", "--caught-up")
	c.requireCommandFailure(expectedText, "check", "replicas")
	c.waitUntil("a background check finds the fault", hasAlert)

	c.runCommand("node", "drain", "3")
	c.wipeNodes(3)
	c.restartNodes(3)
	c.runCommand("node", "wait", "--caught-up")
	c.runCommand("check", "replicas")
	c.waitUntil("the alert ends", func() bool { return !hasAlert() })
	c.switchLeaders(3)
	for key, value := range c.expected {
		actual, _, err := c.store.Get(c.ctx, []byte(key))
		require.NoError(c.t, err)
		require.Equal(c.t, value, string(actual), key)
	}
}

func TestCheckFindsDifferingRowAndRepairEndsIt(t *testing.T) {
	c := startClusterWithColdRows(t)
	stored, err := engine.OpenPebble(filepath.Join(c.getDataDirectory(3), "state"), engine.PebbleOptions{CacheBytes: 64 << 20, Logger: slog.New(slog.DiscardHandler)})
	c.requireSuccess(err)
	rowKey := storage.ListRowSpans(&api.Descriptor{Start: []byte("account02500")})[0].Start
	value, _ := stored.Get(rowKey)
	require.Equal(t, coldValue, string(value))
	batch := stored.NewBatch()
	batch.Set(rowKey, []byte("other value"))
	batch.Commit()
	stored.Flush()
	c.requireSuccess(stored.Close())
	c.requireFaultAndRepair(`differs: partition 1 on node 3: it differs from nodes [1 2] in the rows from "account0`)
}

func TestCheckFindsDamagedColdBlockAndRepairEndsIt(t *testing.T) {
	for _, file := range []struct{ pattern, key string }{{"state/*.sst", markedKey}, {"state/*.blob", "cold00010"}} {
		t.Run(filepath.Ext(file.pattern), func(t *testing.T) {
			c := startClusterWithColdRows(t)
			for _, path := range c.listDataFiles(3, file.pattern) {
				content, err := os.ReadFile(filepath.Join(c.getDataDirectory(3), path))
				c.requireSuccess(err)
				if offset := bytes.Index(content, []byte(c.expected[file.key][:len(coldValue)])); offset >= 0 {
					content[offset] ^= 1
					c.writeDataFile(3, path, content)
				}
			}
			c.requireFaultAndRepair("damaged: partition 1 on node 3: ")
		})
	}
}
