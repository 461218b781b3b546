package e2e

import (
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/client"
)

func TestConsoleNamesBusiestPartitionAndKey(t *testing.T) {
	chromium := findChromium(t)
	c := startCluster(t)
	page := c.openPage(chromium, "http://"+c.Nodes[0].HTTPAddress)
	page.waitForText("#busiest-key-card", "no lock waits")

	key := []byte("z<b>bold</b>  \n\u202e\xff" + strings.Repeat("tenant/", 100))
	load := c.startLoad(4, func(name string) error {
		return c.store.Run(c.ctx, func(txn *client.Txn) error {
			if _, err := txn.GetManyForUpdate(c.ctx, key); err != nil {
				return err
			}
			return txn.Commit(c.ctx, client.Put(key, []byte(name)))
		})
	})
	defer load.stop()
	page.waitForText("#busiest-key-card", regexp.QuoteMeta(strconv.Quote(string(key)))+`\s+partition 2; [1-9][\d,]* waits of`)
	page.waitForText("#busiest-partition-card", `Partition 2\s+[1-9][\d,]* commits/s; leader: Node \d; first key: "m"`)
	page.waitForText(`#partitions [data-key="1"] .commit-rate`, `^0$`)
	page.waitForText(`#partitions [data-key="2"] .commit-rate`, `^[1-9]`)
	page.waitForText(`#partitions [data-key="2"] .size`, `^[\d.]+ (B|KiB|MiB)$`)
	page.setViewportWidth(360)
	require.Equal(t, true, page.evaluateScript(`document.documentElement.scrollWidth <= innerWidth`))
	require.Equal(t, 0.0, page.evaluateScript(`document.querySelectorAll("b").length`))
	require.Empty(t, page.errors)
}
