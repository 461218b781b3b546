package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConsoleStatesWhatItsCountsOmit(t *testing.T) {
	chromium := findChromium(t)
	c := startDirectCluster(t, 3)
	c.requireSuccess(c.Kill(3))
	page := c.openPage(chromium, "http://"+c.Nodes[0].HTTPAddress)
	page.waitForText("#switch-card", `(?i)Switches in [1-9]`)
	require.Contains(t, page.evaluateScript(`document.getElementById("switch-card").textContent`), "some nodes missing")
	require.Contains(t, page.evaluateScript(`document.getElementById("handoff-card").textContent`), "aborted by the cluster; some nodes missing")
}

func TestStaleConsoleShowsNoPartitionForNewKey(t *testing.T) {
	chromium := findChromium(t)
	c := startDirectCluster(t, 1)
	page := c.openPage(chromium, "http://"+c.Nodes[0].HTTPAddress+"/#key=alice")
	page.waitForText("#lookup-result", "Partition 1")
	c.requireSuccess(c.Kill(1))
	page.evaluateScript(`addEventListener("hashchange", () => document.title = "changed")`)
	page.lookUpKey("zoe")
	page.waitForText("title", "changed")
	require.Empty(t, page.evaluateScript(`document.getElementById("lookup-result").textContent`))
}

func TestConsoleMissesNoNodeBeforeItsJoin(t *testing.T) {
	chromium := findChromium(t)
	c := startDirectCluster(t, 1)
	page := c.openPage(chromium, "http://"+c.Nodes[0].HTTPAddress)
	page.waitForText("#switch-card", `(?i)Switches in ([5-9]|\d\d)`)
	_, err := c.AddNode(c.ctx)
	c.requireSuccess(err)
	page.waitForText("#node-card", "2 of 2")
	// A member can know the new node just before that records its first sample.
	require.Equal(t, "true", page.evaluateScript(`String(document.querySelectorAll("#timeline .partial").length < 5)`))
}
