/** @file Handles sign-in and runs the polling loops. */

/** @import {Latency, Status} from "./api.js" */
import { ApiError, deleteToken, fetchJson, getToken, saveToken } from "./api.js";
import { refreshAudit, runDeepAudit } from "./audit.js";
import { createBadge, createElement, getElement, getInput } from "./dom.js";
import { formatError } from "./format.js";
import { SampleHistory } from "./history.js";
import { renderPlots } from "./plots.js";
import { renderSites } from "./sites.js";
import { renderTakeover, TakeoverTracker } from "./takeover.js";
import { findTransfer } from "./transfer.js";

const STATUS_INTERVAL_MILLIS = 500;
const AUDIT_INTERVAL_MILLIS = 5000;

const sampleHistory = new SampleHistory();
const takeovers = new TakeoverTracker();

async function refreshStatus() {
  try {
    /** @type {[Status, Latency]} */
    const [status, latency] = await Promise.all([fetchJson("/v1/status"), fetchJson("/console/latency")]);
    const timeMillis = Date.now();
    sampleHistory.addReading({ timeMillis, status, latency });
    takeovers.addStatus(status, timeMillis);
    renderPlots(sampleHistory.samples, takeovers.startTimesMillis);
    renderSites(status);
    renderTakeover(takeovers.newest, status);
    getElement("dashboard").classList.remove("stale");
  } catch (error) {
    if (isTokenRejected(error)) {
      signOut();
    }
    getElement("dashboard").classList.add("stale");
    getElement("health").replaceChildren(
      createBadge("error", "No status from this node"),
      createElement("span.muted", `The data below is stale. ${formatError(error)}`),
    );
  }
}

/**
 * Repeats `refresh` while the tab is visible, one call at a time.
 * @param {() => Promise<void>} refresh
 * @param {number} intervalMillis
 */
async function startPolling(refresh, intervalMillis) {
  if (!document.hidden) {
    await refresh();
  }
  setTimeout(() => startPolling(refresh, intervalMillis), intervalMillis);
}

async function signIn() {
  getElement("sign-in").hidden = true;
  try {
    // This route needs the operator token but no quorum.
    await fetchJson("/console/latency");
  } catch (error) {
    deleteToken();
    getElement("sign-in").hidden = false;
    getElement("sign-in-error").textContent = isTokenRejected(error)
      ? "This is not the operator token."
      : formatError(error);
    return;
  }
  getElement("dashboard").hidden = false;
  getElement("sign-out").hidden = false;
  startPolling(refreshStatus, STATUS_INTERVAL_MILLIS);
  startPolling(refreshAudit, AUDIT_INTERVAL_MILLIS);
}

function signOut() {
  deleteToken();
  location.reload();
}

/** @param {unknown} error */
function isTokenRejected(error) {
  return error instanceof ApiError && (error.status === 401 || error.status === 403);
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  saveToken(getInput("token").value.trim());
  getInput("token").value = "";
  signIn();
});
getElement("transfer-search").addEventListener("submit", (event) => {
  event.preventDefault();
  findTransfer();
});
getElement("sign-out").addEventListener("click", signOut);
getElement("deep-audit").addEventListener("click", runDeepAudit);

if (getToken() === null) {
  getElement("sign-in").hidden = false;
} else {
  signIn();
}
