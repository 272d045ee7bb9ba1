/** @file Handles sign-in and runs the polling loops. */

/** @import {ClusterMap, Latency, Status, Timeline} from "./api.js" */
import { ApiError, deleteToken, fetchJson, getToken, saveToken } from "./api.js";
import { refreshAudit, runDeepAudit } from "./audit.js";
import { refreshCaps, renderCaps } from "./caps.js";
import { getElement, getInput } from "./dom.js";
import { formatError, setFractionDigits } from "./format.js";
import { hasCurrentCounters, SampleHistory } from "./history.js";
import { renderIncidents } from "./incidents.js";
import { refreshParticipants, renderParticipants } from "./participants.js";
import { renderPlots } from "./plots.js";
import { runSearch } from "./search.js";
import { renderSites, renderStaleStatus } from "./sites.js";
import { refreshWindows } from "./windows.js";

const STATUS_INTERVAL_MILLIS = 500;
const CAPS_INTERVAL_MILLIS = 15_000;
const PARTICIPANTS_INTERVAL_MILLIS = 2000;
const WINDOWS_INTERVAL_MILLIS = 2000;
const AUDIT_INTERVAL_MILLIS = 5000;
const CLUSTER_MAP_INTERVAL_MILLIS = 10_000;
const STALE_TIMEOUT_MILLIS = 1500;

const sampleHistory = new SampleHistory();
/** @type {ClusterMap} */
let clusterMap = { control_shard: 0, nodes: [] };
let localNode = "";
/** @type {number[]} */
let takeoverTimesMillis = [];

async function refreshStatus() {
  // The requests continue, so that a slow node still shows its data.
  const staleTimer = setTimeout(() => markStale("The node does not answer."), STALE_TIMEOUT_MILLIS);
  try {
    /** @type {[Status, Latency, Timeline]} */
    const [status, latency, timeline] = await Promise.all([
      fetchJson("/v1/status"),
      fetchJson("/console/latency"),
      fetchJson("/console/incidents"),
    ]);
    const timeMillis = Date.now();
    // The id of the control shard equals the count of account shards.
    const isCurrent = hasCurrentCounters(status, clusterMap.control_shard);
    if (isCurrent) {
      sampleHistory.addReading({ timeMillis, status, latency });
    } else {
      sampleHistory.addOutage(timeMillis);
    }
    localNode = status.node;
    takeoverTimesMillis = timeline.incidents
      .filter((incident) => incident.kind === "takeover")
      .map((incident) => incident.start_ms - timeline.now_ms + timeMillis);
    renderPlots(sampleHistory.samples, takeoverTimesMillis);
    renderSites(status, isCurrent, clusterMap.nodes);
    renderIncidents(timeline.incidents, status);
    getElement("dashboard").classList.remove("stale");
  } catch (error) {
    if (isTokenRejected(error)) {
      signOut();
    }
    markStale(formatError(error));
  } finally {
    clearTimeout(staleTimer);
  }
}

/** @param {string} cause */
function markStale(cause) {
  sampleHistory.addOutage(Date.now());
  renderPlots(sampleHistory.samples, takeoverTimesMillis);
  renderStaleStatus(
    cause,
    clusterMap.nodes.filter((node) => node.id !== localNode),
  );
  getElement("dashboard").classList.add("stale");
}

/** A failure keeps the previous map, whose addresses are needed during an outage. */
async function refreshClusterMap() {
  clusterMap = await fetchJson("/v1/cluster").catch(() => clusterMap);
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
    // These routes need the operator token but no quorum.
    setFractionDigits(await fetchJson("/console/currencies"));
    clusterMap = await fetchJson("/v1/cluster");
  } catch (error) {
    deleteToken();
    getElement("sign-in").hidden = false;
    getElement("sign-in-error").textContent = isTokenRejected(error)
      ? "This is not a viewer's or an admin's token."
      : formatError(error);
    return;
  }
  getElement("dashboard").hidden = false;
  getElement("sign-out").hidden = false;
  startPolling(refreshStatus, STATUS_INTERVAL_MILLIS);
  startPolling(refreshClusterMap, CLUSTER_MAP_INTERVAL_MILLIS);
  startPolling(refreshParticipants, PARTICIPANTS_INTERVAL_MILLIS);
  startPolling(refreshWindows, WINDOWS_INTERVAL_MILLIS);
  startPolling(refreshCaps, CAPS_INTERVAL_MILLIS);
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
getElement("search").addEventListener("submit", (event) => {
  event.preventDefault();
  runSearch();
});
getElement("cap-filter").addEventListener("input", renderCaps);
getElement("participant-filter").addEventListener("input", renderParticipants);
getElement("sign-out").addEventListener("click", signOut);
getElement("deep-audit").addEventListener("click", runDeepAudit);

if (getToken() === null) {
  getElement("sign-in").hidden = false;
} else {
  signIn();
}
