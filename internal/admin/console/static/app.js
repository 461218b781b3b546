// Polls the serving node, and handles the controls. The selected node, the page and the
// key are the URL's fragment, so a view can be linked and survives a reload.

import { updateConnection } from "./connection.js";
import { getElement, updateChildren } from "./dom.js";
import { renderView } from "./render.js";

/** @import { State } from "./types.js" */

const retryMilliseconds = 1000;
// The node answers within half a second, whatever the other nodes do.
const silenceMilliseconds = 2000;
const timeoutMilliseconds = 15000;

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
 * @param {State} state
 * @returns {void}
 */
function renderState({ cluster_id: clusterID, error, view }) {
  updateChildren(getElement("cluster"), [`cluster ${clusterID}`]);
  if (view) renderView(view);
  updateConnection(error, view?.age_ms);
}

/** @returns {Promise<void>} */
async function refreshPage() {
  clearTimeout(refreshTimer);
  currentRequest.abort();
  // A hidden page causes no load.
  if (document.hidden) {
    updateConnection("the page was hidden");
    return;
  }
  const { signal } = currentRequest = new AbortController();
  const silenceTimer = setTimeout(() => updateConnection("this node does not answer"), silenceMilliseconds);
  let delay = retryMilliseconds;
  try {
    const response = await fetch(`console/state?${getParameters()}`, { signal: AbortSignal.any([signal, AbortSignal.timeout(timeoutMilliseconds)]) });
    if (!response.ok) throw new Error(`HTTP ${response.status} ${await response.text()}`);
    /** @type {State} */
    const state = await response.json();
    renderState(state);
    delay = state.refresh_ms;
  } catch (error) {
    if (!signal.aborted) updateConnection(/** @type {Error} */ (error).message);
  }
  clearTimeout(silenceTimer);
  if (!signal.aborted) refreshTimer = setTimeout(refreshPage, delay);
}

/**
 * @param {string} containerID
 * @param {(button: HTMLButtonElement) => void} handleClick
 * @returns {void}
 */
function listenToButtons(containerID, handleClick) {
  getElement(containerID).addEventListener("click", (event) => {
    if (event.target instanceof HTMLButtonElement) handleClick(event.target);
  });
}

listenToButtons("nodes", (button) => updateParameters({ page: "", node: button.getAttribute("aria-pressed") === "true" ? "" : button.value }));
listenToButtons("selection", () => updateParameters({ page: "", node: "" }));
listenToButtons("pages", (button) => {
  updateParameters({ page: button.value });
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
