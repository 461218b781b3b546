package e2e

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

// waitForText waits until the text of the first element that matches selector
// matches pattern.
func (b *browser) waitForText(selector, pattern string) {
	b.cluster.t.Helper()
	expected := regexp.MustCompile(pattern)
	defer func() {
		if b.cluster.t.Failed() {
			b.cluster.t.Logf("the test has failed while waiting until %s matches %.200s", selector, pattern)
		}
	}()
	b.cluster.waitUntil(fmt.Sprintf("%s matches %s", selector, pattern), func() bool {
		text, isFound := b.evaluateScript(fmt.Sprintf("{ const e = document.querySelector(%q); e.innerText ?? e.textContent }", selector)).(string)
		return isFound && expected.MatchString(text)
	})
}

func TestConsoleFollowsClusterInBrowser(t *testing.T) {
	chromium := findChromium(t)
	c := startCluster(t)
	const markup = "z<img src=x onerror=alert(1)>"
	c.splitAt(markup + "\xff")
	payments := c.startPayments()
	page := c.openPage(chromium, "http://"+c.Nodes[2].HTTPAddress)

	page.waitForText("#summary", `3 of 3[\s\S]*median \d`)
	page.waitForText("#partitions", regexp.QuoteMeta(`"`+markup+`\xff"`))
	page.waitForText(`#timeline path.p99[d^="M"]`, "")
	c.requireSuccess(c.admin.Drain(c.ctx, 1))
	page.waitForText("#nodes", `Node 1\s+drained\s+0 \(\d of \d moved away`)
	page.waitForText("#changes", `1 → [23]\tswitch`)
	page.waitForText("#timeline .switches.bar", "")
	page.clickElement(`#nodes button[value="2"]`, nil)
	page.waitForText("#partition-caption", "1–3 of 3 on node 2")

	payments.stop()
	c.requireSuccess(c.Kill(1))
	page.waitForText("#nodes", `Node 1\s+unreachable`)
	page.saveScreenshot("console.png")
	if count := page.evaluateScript("document.images.length"); count != 0.0 || len(page.errors) > 0 {
		t.Errorf("page has %v images and the errors %q, expected none", count, page.errors)
	}

	c.requireSuccess(c.Kill(3))
	page.waitForText("#connection", "not updating")
}

func (b *browser) lookUpKey(text string) {
	b.cluster.t.Helper()
	b.evaluateScript(`document.getElementById("key").select()`)
	b.callMethod("Input.insertText", map[string]any{"text": text})
	b.clickElement("#lookup button", nil)
}

// waitForRefresh waits until the timeline has advanced.
func (b *browser) waitForRefresh() {
	b.cluster.t.Helper()
	const script = `document.querySelector("#timeline g text:last-child").textContent`
	previous := b.evaluateScript(script)
	b.cluster.waitUntil("the page refreshes", func() bool { return b.evaluateScript(script) != previous })
}

func TestConsoleCanBeOperatedWhileItRefreshes(t *testing.T) {
	chromium := findChromium(t)
	c := startCluster(t)
	prefix := strings.Repeat("tenant/", 100)
	for _, suffix := range []string{"alice", "<b>bob", "carol"} {
		c.splitAt(prefix + suffix + prefix)
	}
	payments := c.startPayments()
	defer payments.stop()
	page := c.openPage(chromium, "http://"+c.Nodes[0].HTTPAddress)
	page.waitForText("#partitions", `<b>bob[\s\S]*alice[\s\S]*carol`)

	page.clickElement(`#nodes button[value="3"]`, page.waitForRefresh)
	page.waitForText("#partition-caption", "on node 3")
	// The drain moves the row with the focus to the top.
	c.requireSuccess(c.admin.Drain(c.ctx, 3))
	page.waitForText("#nodes", `^\s*Node 3\s+drained`)
	require.Equal(t, "Node 3", page.evaluateScript("document.activeElement.textContent"))

	page.lookUpKey(prefix + "<b>boris")
	page.waitForText("#lookup-result", `^Partition 4 servingleader: Node [12];.*\nfrom "`+prefix+`<b>bob`)
	page.lookUpKey(`"\q"`)
	page.waitForText("#lookup-result", "expected a Go string")
	page.evaluateScript(`document.getElementById("key").select()`)
	page.callMethod("Input.insertText", map[string]any{"text": "unfinished"})
	page.waitForRefresh()
	require.Equal(t, "unfinished", page.evaluateScript("document.activeElement.value"))

	page.dispatchMouseEvent("mouseMoved", "#timeline path.p50")
	page.waitForText("#tooltip", `\d+ commit requests`)
	page.evaluateScript(`getSelection().selectAllChildren(document.querySelector("#partitions tr:nth-child(2) .key"))`)
	const script = `[document.getElementById("tooltip").textContent, getSelection().toString()]`
	expected := page.evaluateScript(script)
	require.Contains(t, expected, `"m"`)
	page.waitForRefresh()
	page.waitForRefresh()
	require.Equal(t, expected, page.evaluateScript(script))

	page.setViewportWidth(360)
	page.saveScreenshot("narrow.png")
	require.Equal(t, true, page.evaluateScript(`document.documentElement.scrollWidth <= innerWidth &&
		[...document.querySelectorAll("td .badge, .leader, .leader-count")].every((element) => element.checkVisibility() &&
			element.getBoundingClientRect().right <= element.closest(".scroll").getBoundingClientRect().right)`), "states and leaders must be visible")
	require.Equal(t, 0.0, page.evaluateScript(`document.querySelectorAll("b").length`))
	require.Empty(t, page.errors)
}

func TestConsoleCountsNoSplitAsLeaderChange(t *testing.T) {
	chromium := findChromium(t)
	t.Parallel()
	c := startLocalCluster(t.Context(), t, testTimeout, localcluster.Options{NodeCount: 1, PartitionCount: 1})
	c.attachToCluster()
	page := c.openPage(chromium, "http://"+c.Nodes[0].HTTPAddress)
	page.waitForText("#partition-card", "1 of 1")
	page.waitForRefresh()
	countLeaderChanges := func() []any {
		return page.evaluateScript(`[...document.querySelectorAll("#switch-card dd")].map((element) => element.textContent)`).([]any)
	}
	page.waitForRefresh()
	expected := countLeaderChanges()
	c.splitAt("f")
	txn := c.begin(c.store, rows{"zoe": "1"})
	c.splitAt("m")
	c.requireSuccess(txn.Commit(c.ctx))
	page.waitForText("#partition-card", "3 of 3")
	page.waitForRefresh()
	page.waitForRefresh()
	require.Equal(t, expected, countLeaderChanges())
}

func TestConsoleListsLeaderChangeOfMetadataPartition(t *testing.T) {
	chromium := findChromium(t)
	c := startCluster(t)
	page := c.openPage(chromium, "http://"+c.Nodes[0].HTTPAddress)
	leaderID := page.waitForAgreement("a healthy cluster", 0, isFullyServing).Metadata.Leader
	c.requireSuccess(c.admin.Drain(c.ctx, leaderID))
	page.waitForText("#changes", `\tmetadata\t(\d )?→ \d\tswitch`)
}

func TestConsoleClearsFilterThatMatchesNoNode(t *testing.T) {
	chromium := findChromium(t)
	c := startDirectCluster(t, 4)
	page := c.openPage(chromium, "http://"+c.Nodes[0].HTTPAddress+"/#node=<b>abc&page=-1")
	page.waitForText("#selection", `node is "<b>abc", expected .*; page is "-1", expected`)
	page.waitForText("#partition-caption", "^1–2 of 2$")
	page.clickElement("#selection button", nil)
	page.waitForText("#selection", "^$")

	page.clickElement(`#nodes button[value="4"]`, nil)
	page.waitForText("#selection", "a replica on node 4")
	c.runCommand("node", "decommission", "4")
	page.waitForText("#selection", "Node 4 is not a member")
	page.clickElement("#selection button", nil)
	page.waitForText("#partition-caption", "^1–2 of 2$")
	require.Empty(t, page.errors)
}

func TestConsoleNoticesFrozenServingNode(t *testing.T) {
	chromium := findChromium(t)
	c := startCluster(t)
	page := c.openPage(chromium, "http://"+c.Nodes[2].HTTPAddress)
	page.waitForText("#connection", "^live$")
	c.pauseNodes(3)
	// This text precedes the request's timeout, which has another.
	page.waitForText("#connection", "this node does not answer")
	page.waitForText("main.stale", "")
	// The age advances without any response.
	page.waitForText("#connection", `^as of ([5-9]|\d\d) s ago, not updating`)
	page.setViewportWidth(360)
	require.Equal(t, true, page.evaluateScript(`{
		scrollTo(0, document.body.scrollHeight);
		const badge = document.getElementById("connection"), bounds = badge.getBoundingClientRect();
		scrollY > 0 && badge.contains(document.elementFromPoint(bounds.x + bounds.width / 2, bounds.y + bounds.height / 2));
	}`), "the badge must be visible at the end of the page")
	c.requireSuccess(c.Resume(3))
	page.waitForText("#connection", "^live$")
}
