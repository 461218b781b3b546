// Renders a view. Each row has a data-key, so it keeps its elements across refreshes.

import { createTemplate, getElement, updateChildren } from "./dom.js";
import { formatLatency, formatTime, setSamples } from "./timeline.js";

/** @import { Content, Template } from "./dom.js" */
/** @import { BackupView, FeedView, LookupView, NodeView, PartitionView, View } from "./types.js" */

/** @type {(count: number) => string} */
const formatCount = (count) => Math.round(count).toLocaleString("en");
/** @type {(rate: number | null) => string} */
const formatRate = (rate) => rate === null ? "–" : rate < 1 ? String(+rate.toPrecision(1)) : formatCount(rate);
/** @type {(counts: number[]) => number} */
const sumCounts = (counts) => counts.reduce((total, count) => total + count, 0);
/** @type {(partition: PartitionView) => string} */
const formatLeader = (partition) => partition.leader === "0" ? "none" : `Node ${partition.leader}`;
/** @type {(className: string, ...children: Content[]) => Template} */
const createCell = (className, ...children) => createTemplate("td", { class: className }, ...children);
/** @type {(state: string) => Template} */
const createBadge = (state) => createTemplate("span", { class: `badge ${state}` }, state);
/** @type {(detail: string | undefined) => Template} */
const createDetail = (detail) => createTemplate("div", { class: "detail muted" }, detail ?? "");

/** @type {(id: string, title: string, value: Content, detail: string, isBad?: boolean) => Template} */
const createCard = (id, title, value, detail, isBad) => createTemplate("div", { id: `${id}-card`, class: isBad ? "bad" : "" },
  createTemplate("dt", {}, title), createTemplate("dd", { class: "value" }, value), createTemplate("dd", { class: "muted" }, detail));

/**
 * @param {number | null} byteCount
 * @returns {string}
 */
function formatBytes(byteCount) {
  if (byteCount === null) return "–";
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const exponent = Math.max(0, units.findLastIndex((_, index) => byteCount >= 1024 ** index));
  const value = byteCount / 1024 ** exponent;
  return `${+value.toFixed(value < 10 ? 1 : 0)} ${units[exponent]}`;
}

/**
 * @param {View} view
 * @returns {void}
 */
function renderBusiest({ busiest_partition: partition, busiest_key: key, requested_key: requested }) {
  const meanWait = key?.wait_ms ? ` of ${formatLatency(key.wait_ms / Math.max(key.wait_count, 1))} on average` : "";
  updateChildren(getElement("busiest"), [
    createCard("busiest-partition", "Busiest partition, by commits", partition ? `Partition ${partition.id}` : "–", !partition ? "no commits reported" :
      `${formatRate(partition.commits_per_second)} commits/s; leader: ${formatLeader(partition)}; first key: ${partition.start}`),
    createCard("requested-key", "Busiest key, by requests", requested ? createTemplate("div", { class: "key" }, requested.key) : "–",
      requested ? `partition ${requested.partition}; about ${formatRate(+requested.requests_per_second.toPrecision(2))} requests/s` : "no key stands out"),
    createCard("busiest-key", "Busiest key, by lock waits in the last 5 to 10 s", key ? createTemplate("div", { class: "key" }, key.key) : "–",
      key ? `partition ${key.partition}; ${formatCount(key.wait_count)} waits${meanWait}, ${formatCount(key.refusal_count)} refused` : "no lock waits reported"),
  ]);
}

/**
 * @param {number} seconds
 * @returns {string}
 */
function formatAge(seconds) {
  if (seconds < 120) return `${Math.round(seconds)} s`;
  if (seconds < 2 * 3600) return `${Math.round(seconds / 60)} min`;
  return seconds < 2 * 86400 ? `${Math.round(seconds / 3600)} h` : `${Math.round(seconds / 86400)} days`;
}

/**
 * @param {BackupView} backup
 * @returns {string}
 */
function describeArchive({ archiving, archive_lag_s: lag, archive_error: error }) {
  if (!archiving) return "no archive is running";
  return (lag === null ? "the archive awaits its first base copy" : `the archive lags by ${formatAge(lag)}`) + (error && `: ${error}`);
}

/** @type {(feed: FeedView) => string} */
const describeFeed = ({ name, lag_ms: lag }) => `${name}: ${lag === null ? "not read in the last 5 s" : lag < 10_000 ? formatLatency(lag) : formatAge(lag / 1000)}`;

/**
 * @param {View} view
 * @returns {void}
 */
function renderBackups({ backup, feeds, catalog_error: error }) {
  const reason = error ? `the metadata partition does not answer: ${error}` : "loading";
  const isCurrent = backup !== null && !error;
  updateChildren(getElement("backups"), [
    createCard("backup", "Last backup", !backup ? "–" : backup.age_s === null ? "never" : `${error ? "≤ " : ""}${formatAge(backup.age_s)} ago`,
      isCurrent ? describeArchive(backup) : reason, Boolean(backup?.archive_error)),
    createCard("feeds", "Feeds, with the lag of their slowest readers", isCurrent ? formatCount(feeds.length) : "–", isCurrent ? feeds.map(describeFeed).join("\n") : reason),
  ]);
}

/**
 * @param {View} view
 * @returns {void}
 */
function renderSummary(view) {
  const { nodes, metadata } = view;
  const reachableCount = nodes.filter((node) => node.reachable).length;
  const faultCount = view.unavailable_count + view.unwritable_count;
  const known = view.samples.filter((sample) => sample.nodes > 0);
  const latest = view.samples.slice(-1).find((sample) => sample.nodes > 0);
  /** @type {(field: "switches" | "failovers" | "handed_off" | "rebuilt" | "aborts") => string} */
  const formatTotal = (field) => formatCount(sumCounts(known.map((sample) => sample[field])));
  const coverage = known.some((sample) => sample.nodes < sample.members) ? "; some nodes missing" : "";
  const violations = (view.policy_violations ?? []).map((violation) => ` Violated by ${violation.message}.`);
  getElement("policy").textContent = `Policy: ${view.policy}.${violations.join("")}`;
  updateChildren(getElement("summary"), [
    createCard("node", "Nodes reachable", `${reachableCount} of ${nodes.length}`,
      `${nodes.filter((node) => node.state.startsWith("drain")).length} draining or drained`, reachableCount < nodes.length),
    createCard("partition", "Partitions serving", `${formatCount(view.partition_count - faultCount)} of ${formatCount(view.partition_count)}`,
      `${formatCount(view.unavailable_count)} unavailable, ${formatCount(view.unwritable_count)} unwritable`, faultCount > 0),
    createCard("metadata", "Metadata partition", metadata.state, metadata.detail || `leader: ${formatLeader(metadata)}`, metadata.state !== "serving"),
    createCard("commit", `Commit requests/s${latest && latest.nodes < latest.members ? ` on ${latest.nodes} of ${latest.members} nodes` : ""}`,
      latest ? formatCount(latest.commits) : "–",
      latest?.commits ? `median ${formatLatency(latest.p50_ms)}, p99 ${formatLatency(latest.p99_ms)}` : latest ? "no commits" : "unknown"),
    createCard("switch", `Switches in ${known.length} s`, formatTotal("switches"), `${formatTotal("failovers")} failovers${coverage}`),
    createCard("handoff", `Handed off in ${known.length} s`, formatTotal("handed_off"),
      `${formatTotal("rebuilt")} rebuilt, ${formatTotal("aborts")} aborted by the cluster${coverage}`),
  ]);
}

/**
 * @param {NodeView} node
 * @param {number} maxLeaderCount
 * @returns {Template}
 */
function createLeaderCell(node, maxLeaderCount) {
  const count = createTemplate("span", { class: "leader-count" }, String(node.leader_count));
  if (!node.state.startsWith("drain")) {
    return createCell("", createTemplate("progress", { max: maxLeaderCount, value: node.leader_count }), count);
  }
  const movedCount = node.drain_total - node.leader_count;
  return createCell("", createTemplate("progress", { class: "drain", value: node.drain_total ? movedCount / node.drain_total : 1 }), count,
    createTemplate("span", { class: "drain-count muted" }, node.drain_total ? ` (${movedCount} of ${node.drain_total} moved away)` : ""));
}

/** @type {(node: NodeView) => string[]} */
const listFaults = (node) =>
  Object.entries({ stalled: node.stalled, full: node.disk_full, degraded: node.degraded, recovering: node.recovering_count })
    .filter(([, isPresent]) => isPresent).map(([name]) => name);

/**
 * @param {NodeView[]} nodes
 * @param {string} selectedID
 * @returns {void}
 */
function renderNodes(nodes, selectedID) {
  const maxLeaderCount = Math.max(1, ...nodes.map((node) => node.leader_count));
  /** @type {(node: NodeView) => number} */
  const getRank = (node) => node.state !== "up" || listFaults(node).length > 0 ? 0 : 1;
  updateChildren(getElement("nodes"), nodes.toSorted((a, b) => getRank(a) - getRank(b)).map((node) => {
    const isSelected = node.id === selectedID;
    const figures = [formatCount(node.replica_count), formatCount(node.open_transactions), formatBytes(node.resident_bytes)];
    return createTemplate("tr", { "data-key": node.id, class: isSelected ? "selected" : "" },
      createCell("", createTemplate("button", { class: "link", value: node.id, "aria-pressed": String(isSelected) }, `Node ${node.id}`)),
      createCell("", ...[node.state, ...listFaults(node)].map(createBadge), createDetail(node.detail)),
      createLeaderCell(node, maxLeaderCount),
      createCell("zone", node.zone ?? "–"), createCell("", node.address, createTemplate("div", { class: "muted" }, node.build_version ?? "")),
      ...figures.map((figure) => createCell("number", node.reachable ? figure : "–")));
  }));
}

/**
 * Shows the button that clears the filter, which works for a node without a row too.
 * @param {View} view
 * @returns {void}
 */
function renderSelection({ nodes, selected_node: nodeID, selection_error: error }) {
  const notices = [];
  if (error) notices.push(`Ignored in the URL: ${error}.`);
  if (nodeID !== "0") {
    notices.push(nodes.some((node) => node.id === nodeID) ? `Only partitions with a replica on node ${nodeID}.` : `Node ${nodeID} is not a member of the cluster.`);
  }
  updateChildren(getElement("selection"), notices.length ? [`${notices.join(" ")} `, createTemplate("button", {}, "Clear filter")] : []);
}

/**
 * @param {View} view
 * @returns {void}
 */
function renderPartitions(view) {
  const offset = view.page * view.page_size;
  const end = offset + view.partitions.length;
  updateChildren(getElement("partition-caption"),
    [`${formatCount(Math.min(offset + 1, end))}–${formatCount(end)} of ${formatCount(view.match_count)}${view.selected_node === "0" ? "" : ` on node ${view.selected_node}`}`]);
  const lastPage = Math.max(0, Math.ceil(view.match_count / view.page_size) - 1);
  const targets = { First: 0, Previous: Math.max(view.page - 1, 0), Next: Math.min(view.page + 1, lastPage), Last: lastPage };
  // The attribute disabled would take the focus from a button.
  updateChildren(getElement("pages"), Object.entries(targets).map(([name, page]) =>
    createTemplate("button", { id: `${name.toLowerCase()}-page`, value: page, "aria-disabled": String(page === view.page) }, name)));
  updateChildren(getElement("partitions"), view.partitions.map((partition) =>
    createTemplate("tr", { "data-key": partition.id === "0" ? partition.start : partition.id },
      createCell("", partition.id === "0" ? "?" : partition.id), createCell("", createBadge(partition.state), createDetail(partition.detail)),
      createCell("leader", formatLeader(partition)), createCell("key", partition.start),
      createCell("number commit-rate", formatRate(partition.commits_per_second)), createCell("number size", formatBytes(partition.size_bytes)),
      createCell("number", partition.leader === "0" ? "–" : formatCount(partition.open_transactions)),
      createCell("", partition.voters.join(", ") || "–"), createCell("", partition.learners.join(", ") || "–"))));
}

/**
 * @param {LookupView | null} lookup
 * @returns {void}
 */
function renderLookup(lookup) {
  const partition = lookup?.partition;
  updateChildren(getElement("lookup-result"), !partition ? [lookup?.error ?? ""] : [
    `Partition ${partition.id === "0" ? "?" : partition.id} `, createBadge(partition.state),
    `leader: ${formatLeader(partition)}; voters: ${partition.voters.join(", ") || "unknown"}; ` +
      `commits/s: ${formatRate(partition.commits_per_second)}; size: ${formatBytes(partition.size_bytes)}`, createDetail(partition.detail),
    createTemplate("div", { class: "key" }, `from ${partition.start} to ${lookup.end || "the end"}`)]);
}

/**
 * @param {View} view
 * @returns {void}
 */
function renderChanges({ changes, metadata }) {
  const rows = changes.map((change) => createTemplate("tr", { "data-key": `${change.partition} ${change.term}` },
    createCell("", formatTime(change.time)), createCell("", change.partition === metadata.id ? "metadata" : change.partition),
    createCell("", change.from === "0" ? `→ ${change.to}` : `${change.from} → ${change.to}`), createCell(change.kind, change.kind)));
  updateChildren(getElement("changes"), rows.length ? rows : [createTemplate("tr", {}, createTemplate("td", { class: "muted", colspan: 4 }, "None"))]);
}

/**
 * @param {View} view
 * @returns {void}
 */
export function renderView(view) {
  renderSummary(view);
  renderBusiest(view);
  renderBackups(view);
  renderNodes(view.nodes, view.selected_node);
  renderSelection(view);
  renderPartitions(view);
  renderLookup(view.lookup);
  renderChanges(view);
  setSamples(view.samples);
}
