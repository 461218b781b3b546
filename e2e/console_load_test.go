package e2e

import (
	"errors"
	"path/filepath"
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

func TestConsoleNamesMostRequestedKeyWithoutLockWaits(t *testing.T) {
	chromium := findChromium(t)
	c := startCluster(t)
	page := c.openPage(chromium, "http://"+c.Nodes[0].HTTPAddress)
	page.waitForText("#requested-key-card", "no key stands out")
	load := c.startLoad(2, func(name string) error {
		return c.store.Apply(c.ctx, client.Put([]byte("order/"+name), nil), client.Add([]byte("shop/<b>"), 1))
	})
	defer load.stop()
	page.waitForText("#requested-key-card", `"shop/<b>"\s+partition 2; about [1-9][\d,]* requests/s`)
	require.Empty(t, page.errors)
}

func TestConsoleShowsLastBackupAndLagOfEachFeed(t *testing.T) {
	chromium := findChromium(t)
	c := startCluster(t)
	page := c.openPage(chromium, "http://"+c.Nodes[0].HTTPAddress)
	page.waitForText("#backup-card", `never\s+no archive is running`)
	c.runCommand("backup", "create", filepath.Join(t.TempDir(), "backup"))
	page.waitForText("#backup-card", `\d s ago\s+no archive is running`)
	c.runArchiveCommand("start", t.TempDir())
	page.waitForText("#backup-card", `\d s ago\s+the archive lags by \d+ s`)

	c.runCommand("feed", "create", "ledger", "", "")
	c.runCommand("feed", "create", "unread", "", "")
	reader := c.newCommand("feed", "read", "ledger")
	c.requireSuccess(reader.Start())
	defer func() { _, _ = reader.Process.Kill(), reader.Wait() }()
	page.waitForText("#feeds-card", `2\s+ledger: [\d.]+ [µm]?s\s+unread: not read in the last 5 s$`)
	page.setViewportWidth(360)
	require.Equal(t, true, page.evaluateScript(`document.documentElement.scrollWidth <= innerWidth`))

	c.requireSuccess(errors.Join(c.Kill(2), c.Kill(3)))
	page.waitForText("#backup-card", `≤ \d+ (s|min) ago\s+the metadata partition does not answer`)
	page.waitForText("#feeds-card", `–\s+the metadata partition does not answer`)
	require.Empty(t, page.errors)
}
