// Polls the serving node, and handles the controls. The selected node, the page and the
// key are the URL's fragment, so a view can be linked and survives a reload.

import { getElement, updateChildren } from "./dom.js";
import { renderView } from "./render.js";

/** @import { State } from "./types.js" */

const retryMilliseconds = 1000;
// The node answers within half a second, whatever the other nodes do.
const silenceMilliseconds = 2000;
const timeoutMilliseconds = 15000;
// An older state is marked with its age.
const maxLiveAgeMilliseconds = 3000;

const keyInput = /** @type {HTMLInputElement} */ (getElement("key"));
let refreshTimer = 0;
let currentRequest = new AbortController();

/** @type {() => URLSearchParams} */
const getParameters = () => new URLSearchParams(location.hash.slice(1));

/**
 * @param {Record<string, string>} changes An empty value removes its parameter.
 * @returns {void}
 */
function updateParameters(changes) {
  const parameters = getParameters();
  for (const [name, value] of Object.entries(changes)) {
    if (value) parameters.set(name, value);
    else parameters.delete(name);
  }
  // An empty fragment would scroll to the top.
  location.hash = parameters.toString() || "page=0";
}

/**
 * @param {"up" | "pending" | "unreachable"} className
 * @param {string} text
 * @returns {void}
 */
function renderConnection(className, text) {
  getElement("connection").className = `badge ${className}`;
  updateChildren(getElement("connection"), [text]);
  getElement("content").classList.toggle("stale", className === "unreachable");
}

/**
 * @param {State} state
 * @param {string} selectedID
 * @returns {void}
 */
function renderState({ cluster_id: clusterID, error, view }, selectedID) {
  updateChildren(getElement("cluster"), [`cluster ${clusterID}`]);
  if (view) renderView(view, selectedID);
  if (error) renderConnection("unreachable", `not updating: ${error}`);
  else if (!view) renderConnection("pending", "waiting for the nodes");
  else if (view.age_ms > maxLiveAgeMilliseconds) renderConnection("pending", `as of ${Math.round(view.age_ms / 1000)} s ago`);
  else renderConnection("up", "live");
}

/** @returns {Promise<void>} */
async function refreshPage() {
  clearTimeout(refreshTimer);
  currentRequest.abort();
  // A hidden page causes no load.
  if (document.hidden) {
    renderConnection("unreachable", "not updating: the page was hidden");
    return;
  }
  const { signal } = currentRequest = new AbortController();
  const parameters = getParameters();
  const silenceTimer = setTimeout(() => renderConnection("unreachable", "not updating: this node does not answer"), silenceMilliseconds);
  let delay = retryMilliseconds;
  try {
    const response = await fetch(`console/state?${parameters}`, { signal: AbortSignal.any([signal, AbortSignal.timeout(timeoutMilliseconds)]) });
    if (!response.ok) throw new Error(await response.text());
    /** @type {State} */
    const state = await response.json();
    renderState(state, parameters.get("node") ?? "");
    delay = state.refresh_ms;
  } catch (error) {
    if (!signal.aborted) renderConnection("unreachable", `not updating: ${/** @type {Error} */ (error).message}`);
  }
  clearTimeout(silenceTimer);
  if (!signal.aborted) refreshTimer = setTimeout(refreshPage, delay);
}

/**
 * @param {string} containerID
 * @param {(value: string) => void} handleClick Receives the value of the clicked button.
 * @returns {void}
 */
function listenToButtons(containerID, handleClick) {
  getElement(containerID).addEventListener("click", (event) => {
    if (event.target instanceof HTMLButtonElement) handleClick(event.target.value);
  });
}

listenToButtons("nodes", (nodeID) => updateParameters({ page: "", node: nodeID === getParameters().get("node") ? "" : nodeID }));
listenToButtons("pages", (page) => {
  updateParameters({ page });
  getElement("partition-list").scrollTop = 0;
});
getElement("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  updateParameters({ key: keyInput.value });
});
let linkedKey = "";
/** @returns {void} */
function applyFragment() {
  const key = getParameters().get("key") ?? "";
  // A change of the page keeps what is being typed.
  if (key !== linkedKey) {
    keyInput.value = linkedKey = key;
    // The result is that of the previous key until the node answers.
    updateChildren(getElement("lookup-result"), []);
  }
  refreshPage();
}
addEventListener("hashchange", applyFragment);
document.addEventListener("visibilitychange", refreshPage);
applyFragment();
