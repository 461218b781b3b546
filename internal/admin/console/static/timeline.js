// Draws commit latency on a logarithmic axis, above bars that count leader changes.

import { createTemplate, getElement, updateChildren } from "./dom.js";

/** @import { Template } from "./dom.js" */
/** @import { Sample } from "./types.js" */
/** @typedef {{time: number, index: number, switches: number, failovers: number, isUnknown: boolean, isPartial: boolean}} Bar */

const margin = { left: 58, right: 8, top: 10, bottom: 22 };
const barHeight = 44;
const barGap = 18;
// A narrower rectangle could fall between two pixels.
const minBarWidth = 2;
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

/**
 * Sums the samples of every secondsPerBar seconds. The bars are aligned to Unix time, so a
 * refresh does not regroup them. A bar's index is that of its first second in samples.
 * @param {number} secondsPerBar
 * @returns {Bar[]}
 */
function groupSamples(secondsPerBar) {
  /** @type {Bar[]} */
  const bars = [];
  samples.forEach((sample, index) => {
    const offset = (sample.time / 1000) % secondsPerBar;
    if (offset === 0 || index === 0) {
      bars.push({ time: sample.time, index: index - offset, switches: 0, failovers: 0, isUnknown: false, isPartial: false });
    }
    const bar = bars[bars.length - 1];
    bar.switches += sample.switches;
    bar.failovers += sample.failovers;
    bar.isUnknown ||= sample.nodes === 0;
    bar.isPartial ||= sample.nodes > 0 && sample.nodes < sample.members;
  });
  return bars;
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
  const secondsPerBar = Math.ceil(minBarWidth / columnWidth);
  const bars = groupSamples(secondsPerBar);
  const maxChangeCount = Math.max(1, ...bars.map((bar) => bar.switches + bar.failovers));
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
  if (secondsPerBar > 1) axes.push(createTemplate("text", { x: margin.left - 8, y: height - 4, "text-anchor": "end" }, `per ${secondsPerBar} s`));
  ["start", "middle", "end"].forEach((anchor, half) => {
    const index = Math.round((half * samples.length) / 2);
    axes.push(createTemplate("text", { x: getX(index), y: height - 4, "text-anchor": anchor }, formatTime(samples[0].time + (index - 1) * 1000)));
  });

  /** @type {Template[]} */
  const columns = [];
  const selectedBar = bars.findLast((bar) => bar.time <= selectedTime);
  for (const bar of bars) {
    /** @type {(className: string, top: number, bottom: number) => number} */
    const addRectangle = (className, top, bottom) => columns.push(createTemplate("rect",
      { "data-key": `${bar.time} ${className}`, class: className, x: getX(bar.index), width: secondsPerBar * columnWidth, y: top, height: bottom - top }));
    if (bar.isUnknown) addRectangle("unknown", margin.top, barBottom);
    if (bar.isPartial) addRectangle("partial", barBottom + 2, barBottom + 6);
    let bottom = barBottom;
    for (const kind of /** @type {const} */ (["switches", "failovers"])) {
      if (bar[kind] === 0) continue;
      const top = bottom - Math.max((bar[kind] / maxChangeCount) * barHeight, 2);
      addRectangle(`${kind} band`, margin.top, plotBottom);
      addRectangle(`${kind} bar`, top, bottom);
      bottom = top;
    }
    if (bar === selectedBar) addRectangle("selected", margin.top, barBottom);
  }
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
