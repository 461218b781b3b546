package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

// waitForText waits until the text of the first element that matches selector
// matches pattern.
func (b *browser) waitForText(selector, pattern string) {
	b.cluster.t.Helper()
	expected := regexp.MustCompile(pattern)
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
	page.waitForText("#nodes", `Node 1\t.*\tdrained\t.*moved away`)
	page.waitForText("#changes", `Node 1 → [23]`)
	page.waitForText("#timeline .switches.bar", "")
	page.evaluateScript(`document.querySelector('a[href="#node-2"]').click()`)
	page.waitForText("#partition-caption", "3 of 3 on node 2")

	payments.stop()
	c.requireSuccess(c.Kill(1))
	page.waitForText("#nodes", `Node 1\t.*\tunreachable`)
	screenshot := page.callMethod("Page.captureScreenshot", nil).Data
	c.requireSuccess(os.WriteFile(filepath.Join(t.ArtifactDir(), "console.png"), screenshot, 0o644))
	if count := page.evaluateScript("document.images.length"); count != 0.0 || len(page.errors) > 0 {
		t.Errorf("page has %v images and the errors %q, expected none", count, page.errors)
	}

	c.requireSuccess(c.Kill(3))
	page.waitForText("#connection", "not updating")
}
