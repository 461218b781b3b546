// Draws commit latency on a logarithmic axis, above bars that count leader changes.

import { createTemplate, getElement, updateChildren } from "./dom.js";

/** @import { Template } from "./dom.js" */
/** @import { Sample } from "./types.js" */

const margin = { left: 58, right: 8, top: 10, bottom: 22 };
const barHeight = 44;
const barGap = 18;
const minExponent = -1;
// The time axis has room for at least this many samples.
const minSampleCount = 30;

const svg = getElement("timeline");
/** @type {Sample[]} */
let samples = [];
// selectedTime is that of the sample whose counts are shown, or 0. It stays the same
// while the columns move under a resting pointer.
let selectedTime = 0;

/** @type {(milliseconds: number) => string} */
export const formatLatency = (milliseconds) =>
  milliseconds >= 1000 ? `${+(milliseconds / 1000).toPrecision(2)} s` : `${+milliseconds.toPrecision(2)} ms`;

/** @type {(unixMilliseconds: number) => string} */
export const formatTime = (unixMilliseconds) => new Date(unixMilliseconds).toLocaleTimeString([], { hourCycle: "h23" });

/** @type {() => number} */
const getColumnWidth = () => (svg.getBoundingClientRect().width - margin.left - margin.right) / samples.length;

/**
 * @param {Sample} sample
 * @returns {string}
 */
function describeSample(sample) {
  if (sample.nodes === 0) return `${formatTime(sample.time)}: unknown, no reachable node has a sample`;
  const coverage = sample.nodes < sample.members ? `, on ${sample.nodes} of ${sample.members} nodes` : "";
  const latency = sample.commits ? `, median ${formatLatency(sample.p50_ms)}, p99 ${formatLatency(sample.p99_ms)}` : "";
  return `${formatTime(sample.time)}${coverage}: ${sample.commits} commit requests${latency}; ` +
    `${sample.switches} planned switches, ${sample.failovers} failovers; ` +
    `${sample.handed_off} handed off, ${sample.rebuilt} rebuilt, ${sample.aborts} aborted by the cluster`;
}

/**
 * Shows the samples since the first that is known.
 * @param {Sample[]} allSamples
 * @returns {void}
 */
export function setSamples(allSamples) {
  const firstIndex = allSamples.findIndex((sample) => sample.nodes > 0);
  samples = allSamples.slice(Math.max(0, Math.min(firstIndex, allSamples.length - minSampleCount)));
  drawTimeline();
}

/** @returns {void} */
function drawTimeline() {
  if (samples.length === 0 || getColumnWidth() <= 0) return;
  const { width, height } = svg.getBoundingClientRect();
  const right = width - margin.right;
  const barBottom = height - margin.bottom;
  const plotBottom = barBottom - barHeight - barGap;
  const columnWidth = getColumnWidth();
  const maxExponent = Math.ceil(Math.log10(Math.max(10, ...samples.map((sample) => sample.p99_ms))));
  const maxChangeCount = Math.max(1, ...samples.map((sample) => sample.switches + sample.failovers));
  /** @type {(index: number) => number} */
  const getX = (index) => margin.left + index * columnWidth;
  /** @type {(milliseconds: number) => number} */
  const getY = (milliseconds) =>
    plotBottom - (Math.max(Math.log10(milliseconds) - minExponent, 0) / (maxExponent - minExponent)) * (plotBottom - margin.top);

  /** @type {Template[]} */
  const axes = [];
  /** @type {(y: number, label: string) => number} */
  const addGridLine = (y, label) => axes.push(
    createTemplate("line", { x1: margin.left, x2: right, y1: y, y2: y }),
    createTemplate("text", { x: margin.left - 8, y: y + 4, "text-anchor": "end" }, label));
  for (let exponent = minExponent; exponent <= maxExponent; exponent++) addGridLine(getY(10 ** exponent), formatLatency(10 ** exponent));
  addGridLine(barBottom - barHeight, String(maxChangeCount));
  addGridLine(barBottom, "switches");
  ["start", "middle", "end"].forEach((anchor, half) => {
    const index = Math.round((half * samples.length) / 2);
    axes.push(createTemplate("text", { x: getX(index), y: height - 4, "text-anchor": anchor }, formatTime(samples[0].time + (index - 1) * 1000)));
  });

  /** @type {Template[]} */
  const columns = [];
  samples.forEach((sample, index) => {
    /** @type {(className: string, top: number, bottom: number) => number} */
    const addRectangle = (className, top, bottom) => columns.push(createTemplate("rect",
      { "data-key": `${sample.time} ${className}`, class: className, x: getX(index), width: columnWidth, y: top, height: bottom - top }));
    if (sample.nodes === 0) addRectangle("unknown", margin.top, barBottom);
    else if (sample.nodes < sample.members) addRectangle("partial", barBottom + 2, barBottom + 6);
    let bottom = barBottom;
    for (const kind of /** @type {const} */ (["switches", "failovers"])) {
      if (sample[kind] === 0) continue;
      const top = bottom - Math.max((sample[kind] / maxChangeCount) * barHeight, 2);
      addRectangle(`${kind} band`, margin.top, plotBottom);
      addRectangle(`${kind} bar`, top, bottom);
      bottom = top;
    }
    if (sample.time === selectedTime) addRectangle("selected", margin.top, barBottom);
  });
  const lines = /** @type {const} */ (["p99", "p50"]).map((percentile) => {
    // A sample without commits breaks the line. "h0" makes an isolated point visible.
    const steps = samples.map((sample, index) => sample.commits === 0 ? "" :
      `${samples[index - 1]?.commits ? "L" : "M"}${getX(index + 0.5)},${getY(sample[`${percentile}_ms`])}h0`);
    return createTemplate("path", { class: percentile, d: steps.join("") });
  });
  updateChildren(svg, [createTemplate("g", {}, ...axes), createTemplate("g", {}, ...columns), ...lines]);
  const selected = samples.find((sample) => sample.time === selectedTime);
  updateChildren(getElement("tooltip"), [selected ? describeSample(selected) : "Point at a second, or use the arrow keys, for its counts."]);
}

/**
 * @param {number} index
 * @returns {void}
 */
function selectSample(index) {
  selectedTime = samples[Math.max(0, Math.min(index, samples.length - 1))]?.time ?? 0;
  drawTimeline();
}

for (const type of /** @type {const} */ (["pointermove", "pointerdown"])) {
  svg.addEventListener(type, (event) => selectSample(Math.floor((event.clientX - svg.getBoundingClientRect().left - margin.left) / getColumnWidth())));
}
svg.addEventListener("keydown", (event) => {
  const step = { ArrowLeft: -1, ArrowRight: 1 }[event.key];
  const index = samples.findIndex((sample) => sample.time === selectedTime);
  if (step) selectSample(index < 0 ? samples.length - 1 : index + step);
});
new ResizeObserver(drawTimeline).observe(svg);
