// Polls the serving node and renders the page. Data reaches the document only as
// text nodes, never as markup.

import { drawTimeline, formatLatency, formatTime } from "./timeline.js";

const retryMilliseconds = 1000;
const timeoutMilliseconds = 15000;

const getElement = (id) => document.getElementById(id);
const formatCount = (count) => Math.round(count).toLocaleString();
const sumField = (items, field) => items.reduce((total, item) => total + item[field], 0);
// The selected node is the URL's fragment, so a view can be linked.
const getSelectedNodeID = () => location.hash.match(/^#node-(\d+)$/)?.[1] ?? "";

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

const createCell = (className, ...children) => createElement("td", { className }, ...children);
const createBadge = (state, text) => createElement("span", { className: `badge ${state}` }, text);

function renderSummary(state, samples) {
  const createCard = (title, value, detail, isBad) => createElement("div", { className: isBad ? "bad" : "" },
    createElement("dt", {}, title), createElement("dd", { className: "value" }, value), createElement("dd", { className: "muted" }, detail));
  const countNodes = (...states) => state.nodes.filter((node) => states.includes(node.state)).length;
  const unreachableCount = countNodes("unreachable");
  const latest = samples.at(-1);
  const period = `last ${formatCount(sumField(samples, "seconds"))} s`;
  const formatTotal = (field) => formatCount(sumField(samples, field));
  getElement("summary").replaceChildren(
    createCard("Nodes reachable", `${state.nodes.length - unreachableCount} of ${state.nodes.length}`,
      `${countNodes("draining", "drained")} draining or drained`, unreachableCount > 0),
    createCard("Partitions", formatCount(state.partition_count), `${formatCount(state.leaderless_count)} without a leader`, state.leaderless_count > 0),
    createCard("Commit requests/s", latest ? formatCount(latest.commits / latest.seconds) : "–",
      `${formatCount(sumField(state.nodes, "open_transactions"))} open transactions`),
    createCard("Commit latency, p99", latest?.commits ? formatLatency(latest.p99_ms) : "–",
      latest?.commits ? `median ${formatLatency(latest.p50_ms)}` : "no commits"),
    createCard(`Switches, ${period}`, formatTotal("switches"), `${formatTotal("failovers")} failovers`),
    createCard(`Handed off, ${period}`, formatTotal("handed_off"), `${formatTotal("rebuilt")} rebuilt, ${formatTotal("aborts")} aborted`));
}

function createLeaderCell(node, maxLeaderCount) {
  if (node.state === "unreachable") return createCell("", "–");
  if (node.state !== "draining" && node.state !== "drained") {
    return createCell("", createElement("progress", { max: maxLeaderCount, value: node.leader_count }), node.leader_count);
  }
  const movedCount = node.drain_total - node.leader_count;
  const value = node.drain_total ? movedCount / node.drain_total : 1;
  return createCell("", createElement("progress", { className: "drain", value }),
    node.drain_total ? `${movedCount} of ${node.drain_total} moved away` : "none left");
}

function renderNodes(nodes) {
  const maxLeaderCount = Math.max(1, ...nodes.map((node) => node.leader_count));
  const needsAttention = (node) => node.state !== "up";
  getElement("nodes").replaceChildren(...nodes.toSorted((a, b) => needsAttention(b) - needsAttention(a)).map((node) => {
    const isSelected = String(node.id) === getSelectedNodeID();
    const figures = [node.replica_count, formatCount(node.open_transactions), `${formatCount(node.resident_bytes / 2 ** 20)} MiB`];
    return createElement("tr", { className: isSelected ? "selected" : "" },
      createCell("", createElement("a", { href: isSelected ? "#all" : `#node-${node.id}` }, `Node ${node.id}`)),
      createCell("", node.address), createCell("", node.zone || "–"), createCell("", createBadge(node.state, node.state)),
      createLeaderCell(node, maxLeaderCount),
      ...figures.map((figure) => createCell("number", node.state === "unreachable" ? "–" : figure)),
      createCell("muted", node.detail));
  }));
}

function renderPartitions(state) {
  const partitions = state.partitions ?? [];
  const scope = getSelectedNodeID() ? ` on node ${getSelectedNodeID()}` : "";
  getElement("partition-caption").textContent = `${partitions.length} of ${formatCount(state.match_count)}${scope}`;
  getElement("partitions").replaceChildren(...partitions.map((partition) => createElement("tr", {},
    createCell("", partition.id), createCell("key", partition.start),
    createCell("", partition.leader ? `Node ${partition.leader}` : createBadge("unreachable", "none")),
    createCell("", partition.voters?.join(", ") ?? "–"), createCell("", partition.learners?.join(", ") ?? "–"),
    createCell("number", formatCount(partition.open_transactions)))));
}

function renderChanges(changes) {
  const rows = changes.toReversed().map((change) => createElement("tr", {},
    createCell("", formatTime(change.time)), createCell("", change.partition), createCell("", `Node ${change.from} → ${change.to}`)));
  const placeholder = createElement("tr", {}, createElement("td", { className: "muted", colSpan: 3 }, "None seen yet"));
  getElement("changes").replaceChildren(...(rows.length ? rows : [placeholder]));
}

function renderConnection(isLive, text) {
  Object.assign(getElement("connection"), { className: `badge ${isLive ? "up" : "unreachable"}`, textContent: text });
  document.querySelector("main").classList.toggle("stale", !isLive);
}

let timer;

async function refreshPage() {
  let delay = retryMilliseconds;
  try {
    const response = await fetch(`console/state?node=${getSelectedNodeID()}`, { signal: AbortSignal.timeout(timeoutMilliseconds) });
    if (!response.ok) throw new Error(await response.text());
    const state = await response.json();
    const samples = state.samples ?? [];
    getElement("cluster").textContent = `cluster ${state.cluster_id}`;
    renderSummary(state, samples);
    renderNodes(state.nodes);
    renderPartitions(state);
    renderChanges(state.changes ?? []);
    // The tables can add a scroll bar, which narrows the timeline.
    drawTimeline(getElement("timeline"), samples);
    renderConnection(true, "live");
    delay = state.refresh_ms;
  } catch (error) {
    renderConnection(false, `not updating: ${error.message}`);
  }
  clearTimeout(timer);
  // A hidden page causes no load.
  if (!document.hidden) timer = setTimeout(refreshPage, delay);
}

addEventListener("hashchange", refreshPage);
document.addEventListener("visibilitychange", refreshPage);
refreshPage();
