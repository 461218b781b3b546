package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

func (b *browser) setViewportWidth(width int) {
	b.cluster.t.Helper()
	b.callMethod("Emulation.setDeviceMetricsOverride", map[string]any{"width": width, "height": 800, "deviceScaleFactor": 1, "mobile": false})
}

// requireTextContrast checks that all text, except that of disabled buttons, has the
// WCAG AA contrast ratio of 4.5 in both color schemes.
func (b *browser) requireTextContrast() {
	b.cluster.t.Helper()
	const script = `{
		const context = new OffscreenCanvas(1, 1).getContext("2d", { willReadFrequently: true });
		const getLuminance = (colors) => {
			for (context.fillStyle of colors) context.fillRect(0, 0, 1, 1);
			const [red, green, blue] = Array.from(context.getImageData(0, 0, 1, 1).data, (byte) => byte / 255)
				.map((value) => value <= 0.04045 ? value / 12.92 : ((value + 0.055) / 1.055) ** 2.4);
			return 0.2126 * red + 0.7152 * green + 0.0722 * blue;
		};
		const listStyles = (element) => element ? [...listStyles(element.parentElement), getComputedStyle(element)] : [];
		[...document.querySelectorAll("body :not([aria-disabled=true])")]
			.filter((element) => [...element.childNodes].some((child) => child.nodeValue?.trim()))
			.flatMap((element) => {
				const styles = listStyles(element);
				const backgrounds = styles.map((style) => style.backgroundColor);
				const opacity = styles.reduce((product, style) => product * style.opacity, 1);
				const color = styles.at(-1)[element instanceof SVGElement ? "fill" : "color"];
				const luminances = [backgrounds, [...backgrounds, "rgb(from " + color + " r g b / " + opacity + ")"]].map(getLuminance);
				const ratio = (Math.max(...luminances) + 0.05) / (Math.min(...luminances) + 0.05);
				return ratio >= 4.5 ? [] : [element.textContent + ": " + ratio.toFixed(2)];
			});
	}`
	for _, scheme := range []string{"dark", "light"} {
		b.callMethod("Emulation.setEmulatedMedia", map[string]any{"features": []map[string]string{{"name": "prefers-color-scheme", "value": scheme}}})
		require.Equal(b.cluster.t, []any{}, b.evaluateScript(script), "texts with a low contrast ratio in the %s scheme", scheme)
	}
}

func TestConsoleIsLegibleAtEveryWidth(t *testing.T) {
	chromium := findChromium(t)
	t.Parallel()
	c := startLocalCluster(t.Context(), t, testTimeout, localcluster.Options{PartitionCount: 3, Zones: []string{"eu-central-1a", "eu-central-1b", "eu-central-1c"}})
	c.attachToCluster()
	page := c.openPage(chromium, "http://"+c.Nodes[2].HTTPAddress+"/#node=1")
	page.waitForText("#nodes .selected", `Node 1\s+up`)
	page.requireTextContrast()
	c.requireSuccess(c.admin.Drain(c.ctx, 1))
	page.waitForText("#nodes .selected", `Node 1\s+drained`)
	page.requireTextContrast()

	page.evaluateScript(`import("./console/timeline.js").then((module) => window.setSamples = module.setSamples)`)
	c.waitUntil("timeline.js is imported", func() bool { return page.evaluateScript(`typeof setSamples`) == "function" })
	for _, width := range []int{360, 860, 1400} {
		page.setViewportWidth(width)
		page.saveScreenshot(fmt.Sprintf("%d.png", width))
		require.Equal(t, true, page.evaluateScript(`document.documentElement.scrollWidth <= innerWidth &&
			[...document.querySelectorAll("th, td")].every((cell) => cell.checkVisibility())`), "a column is hidden, or the page overflows, at %d px", width)
		require.Equal(t, []any{"eu-central-1a", "eu-central-1b", "eu-central-1c"}, page.evaluateScript(`[...document.querySelectorAll(".zone")]
			.filter((cell) => cell.getBoundingClientRect().right <= cell.closest(".scroll").getBoundingClientRect().right).map((cell) => cell.innerText)`),
			"zones that are visible without scrolling at %d px", width)
		// A cluster would need five minutes to fill the timeline.
		require.Equal(t, []any{30.0, true}, page.evaluateScript(`
			setSamples(Array.from({ length: 300 }, (_, index) =>
				({ time: (index + 1) * 1000, nodes: index % 7 ? 3 : 2, members: 3, commits: 0, p99_ms: 0, switches: 0, failovers: index % 10 ? 0 : 1 })));
			[document.querySelectorAll("#timeline .failovers.bar").length,
				[...document.querySelectorAll("#timeline rect")].every((rectangle) => rectangle.getBBox().width >= 2)]`),
			"the bar count, and whether all bars are 2 px wide, at %d px", width)
	}

	c.requireSuccess(c.Kill(1))
	page.waitForText("#nodes .selected", `Node 1\s+unreachable`)
	page.requireTextContrast()
	c.requireSuccess(c.Kill(3))
	page.waitForText("main.stale", "")
	page.requireTextContrast()
}
