// Shows whether the page is updating, and the age of a view that is not live.

import { getElement, updateChildren } from "./dom.js";

// An older view is marked with its age.
const maxLiveAgeMilliseconds = 3000;

// viewTime is the Date.now() at which the poll of the rendered view started, or 0 without a view.
// performance.now() would omit the time in which the computer was suspended.
let viewTime = 0;
// failure says why the page is not updating, or is "".
let failure = "";

/**
 * @param {number} milliseconds
 * @returns {string}
 */
function formatAge(milliseconds) {
  const seconds = Math.round(milliseconds / 1000);
  const minutes = Math.floor(seconds / 60);
  if (minutes < 2) return `${seconds} s`;
  return minutes < 60 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

/** @returns {void} */
function renderConnection() {
  const age = Math.max(0, Date.now() - viewTime);
  const isLive = !failure && age <= maxLiveAgeMilliseconds;
  const progress = viewTime ? "" : "waiting for the nodes";
  getElement("connection").className = `badge ${failure ? "unreachable" : isLive ? "up" : "pending"}`;
  // The age is outside the live region, so a screen reader does not announce every second.
  updateChildren(getElement("connection-age"), [viewTime && !isLive ? `as of ${formatAge(age)} ago${failure ? ", " : ""}` : ""]);
  updateChildren(getElement("connection-status"), [failure ? `not updating: ${failure}` : isLive ? "live" : progress]);
  getElement("content").classList.toggle("stale", failure !== "");
}

/**
 * @param {string} newFailure Why the page is not updating, or "".
 * @param {number} [ageMilliseconds] The age of the view that was just rendered, if any.
 * @returns {void}
 */
export function updateConnection(newFailure, ageMilliseconds) {
  failure = newFailure;
  if (ageMilliseconds !== undefined) viewTime = Date.now() - ageMilliseconds;
  renderConnection();
}

setInterval(renderConnection, 1000);
