/** @file The node's timeline of incidents. */

/** @import {Incident, Status} from "./api.js" */
import { createBadge, createElement, createSiteLabel, getElement } from "./dom.js";
import { formatInteger, formatTime } from "./format.js";
import { sumShards } from "./history.js";
import { findUnownedShards } from "./sites.js";

/** @type {Record<Incident["kind"], string>} */
const TITLES = {
  no_quorum: "No quorum at",
  unreachable: "Unreachable:",
  takeover: "Takeover seen by",
  restart: "Restarted:",
  pause: "Paused:",
};

/**
 * @param {Incident[]} incidents newest first
 * @param {Status} status
 */
export function renderIncidents(incidents, status) {
  getElement("incidents").replaceChildren(
    ...incidents.map((incident) => createIncidentItem(incident, status)),
    createElement("li.muted", `${status.node} keeps no ${incidents.length === 0 ? "" : "earlier "}incident.`),
  );
}

/**
 * @param {Incident} incident
 * @param {Status} status
 */
function createIncidentItem(incident, status) {
  const { kind, node } = incident;
  const title = kind === "takeover" && incident.owner_changes.length === 0 ? "Lease lost, seen by" : TITLES[kind];
  return createElement(
    `li.${kind}`,
    createElement("p.summary", createElement("strong", `${title} ${node}`), createStateBadge(incident)),
    createElement("p.muted", formatPeriod(incident)),
    ...incident.owner_changes.map((change) =>
      createElement(
        "p",
        createSiteLabel(change.previous_owner),
        " → ",
        createSiteLabel(change.owner),
        `: shards ${change.shards.join(", ")}`,
      ),
    ),
    kind === "takeover" && incident.ongoing && status.has_quorum ? createTakeoverProgress(status) : "",
  );
}

/** @param {Incident} incident */
function createStateBadge({ kind, ongoing, start_ms: startMillis, end_ms: endMillis }) {
  if (endMillis === null) {
    return createBadge("warning", ongoing ? "ongoing" : "end not seen");
  }
  const seconds = (endMillis - startMillis) / 1000;
  // The node samples its view five times per second.
  const duration = seconds < 0.2 ? "less than 0.2" : seconds.toFixed(1);
  return kind === "restart" ? "" : createBadge("success", `ended after ${duration} s`);
}

/** @param {Incident} incident */
function formatPeriod({ kind, ongoing, start_ms: startMillis, end_ms: endMillis }) {
  const start = formatTime(startMillis);
  if (kind === "restart") {
    return `Rejoined at ${start}. Other nodes list what happened while it was down.`;
  }
  if (endMillis === null) {
    return ongoing ? `${start} to now` : `From ${start}. It was ongoing when this node stopped.`;
  }
  return `${start} to ${formatTime(endMillis)}`;
}

/** @param {Status} status */
function createTakeoverProgress(status) {
  return createElement(
    "p",
    `${findUnownedShards(status).length} shards without an owner, ` +
      `${formatInteger(sumShards(status.shards, "inherited"))} inherited sagas to resume, ` +
      `${formatInteger(sumShards(status.shards, "fenced_decisions"))} fenced decisions in total`,
  );
}
