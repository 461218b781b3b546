// Draws commit latency on a logarithmic axis, above bars that count leader changes.

const margin = { left: 64, right: 8, top: 10, bottom: 22 };
const barHeight = 44;
const barGap = 18;
// The time axis has room for at least this many samples.
const minSampleCount = 30;

export function formatLatency(milliseconds) {
  return milliseconds >= 1000 ? `${+(milliseconds / 1000).toPrecision(2)} s` : `${+milliseconds.toPrecision(2)} ms`;
}

export function formatTime(unixMilliseconds) {
  return new Date(unixMilliseconds).toLocaleTimeString([], { hourCycle: "h23" });
}

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}

function describeSample(sample) {
  const latency = sample.commits ? `, median ${formatLatency(sample.p50_ms)}, p99 ${formatLatency(sample.p99_ms)}` : "";
  return `${formatTime(sample.time)}\n${sample.commits} commit requests${latency}\n` +
    `${sample.switches} planned switches, ${sample.failovers} failovers\n` +
    `${sample.handed_off} handed off, ${sample.rebuilt} rebuilt, ${sample.aborts} aborted`;
}

export function drawTimeline(svg, samples) {
  const { width, height } = svg.getBoundingClientRect();
  if (samples.length === 0) {
    svg.replaceChildren(createShape("text", { x: width / 2, y: height / 2, "text-anchor": "middle" }, "Waiting for the first sample"));
    return;
  }
  const right = width - margin.right;
  const barBottom = height - margin.bottom;
  const plotBottom = barBottom - barHeight - barGap;
  const getStartTime = (sample) => sample.time - sample.seconds * 1000;
  const endTime = samples.at(-1).time;
  const timeSpan = Math.max(endTime - getStartTime(samples[0]), minSampleCount * 1000 * Math.min(...samples.map((sample) => sample.seconds)));
  const getX = (time) => right - ((endTime - time) / timeSpan) * (right - margin.left);
  const minExponent = -1;
  const maxExponent = Math.ceil(Math.log10(Math.max(10, ...samples.map((sample) => sample.p99_ms))));
  const getY = (milliseconds) =>
    plotBottom - (Math.max(Math.log10(milliseconds) - minExponent, 0) / (maxExponent - minExponent)) * (plotBottom - margin.top);
  const maxChangeCount = Math.max(1, ...samples.map((sample) => sample.switches + sample.failovers));

  const shapes = [];
  const addGridLine = (y, label) => shapes.push(
    createShape("line", { x1: margin.left, x2: right, y1: y, y2: y }),
    createShape("text", { x: margin.left - 8, y: y + 4, "text-anchor": "end" }, label));
  for (let exponent = minExponent; exponent <= maxExponent; exponent++) addGridLine(getY(10 ** exponent), formatLatency(10 ** exponent));
  addGridLine(barBottom - barHeight, maxChangeCount);
  addGridLine(barBottom, "switches");
  for (const [fraction, anchor] of [[1, "start"], [0.5, "middle"], [0, "end"]]) {
    const time = endTime - fraction * timeSpan;
    shapes.push(createShape("text", { x: getX(time), y: height - 4, "text-anchor": anchor }, formatTime(time)));
  }

  const hoverAreas = [];
  for (const sample of samples) {
    const x = getX(getStartTime(sample));
    const column = { x, width: Math.max(getX(sample.time) - x - 1, 1) };
    let y = barBottom;
    for (const kind of ["switches", "failovers"].filter((kind) => sample[kind] > 0)) {
      const size = Math.max((sample[kind] / maxChangeCount) * barHeight, 2);
      y -= size;
      shapes.push(
        createShape("rect", { ...column, class: `${kind} band`, y: margin.top, height: plotBottom - margin.top }),
        createShape("rect", { ...column, class: `${kind} bar`, y, height: size }));
    }
    hoverAreas.push(createShape("rect", { ...column, class: "hover", y: margin.top, height: barBottom - margin.top },
      createShape("title", {}, describeSample(sample))));
  }
  for (const percentile of ["p99", "p50"]) {
    // A sample without commits breaks the line. "h0" makes an isolated point visible.
    const steps = samples.map((sample, index) => sample.commits === 0 ? "" :
      `${samples[index - 1]?.commits ? "L" : "M"}${getX(sample.time - sample.seconds * 500)},${getY(sample[`${percentile}_ms`])}h0`);
    shapes.push(createShape("path", { class: percentile, d: steps.join("") }));
  }
  svg.replaceChildren(...shapes, ...hoverAreas);
}
