/** @file The five sites with the shards that each owns, and the health summary in the page header. */

/** @import {Shard, Site, Status} from "./api.js" */
import { createBadge, createDescriptionList, createElement, createSiteLabel, getElement } from "./dom.js";
import { formatInteger } from "./format.js";
import { sumShards } from "./history.js";

/** @param {Status} status */
export function renderSites(status) {
  getElement("sites").replaceChildren(...status.sites.map((site) => createSitePanel(site, status)));
  getElement("health").replaceChildren(
    createHealthBadge(status),
    createElement("span.muted", `as seen by ${status.node}`),
  );
}

/**
 * Returns the shards without a lease at a reachable site.
 * @param {Status} status
 */
export function findUnownedShards(status) {
  return status.shards.filter(
    (shard) => !shard.lease || !status.sites.some((site) => site.id === shard.owner && site.reachable),
  );
}

/** @param {Status} status */
function createHealthBadge(status) {
  if (!status.has_quorum) {
    return createBadge("error", "No quorum");
  }
  const unreachableCount = status.nodes.filter((node) => !node.reachable).length;
  if (unreachableCount > 0) {
    return createBadge("warning", `Degraded: ${unreachableCount} of ${status.nodes.length} nodes unreachable`);
  }
  if (findUnownedShards(status).length > 0 || status.shards.some((shard) => shard.recovering)) {
    return createBadge("warning", "Degraded: shards are unowned or recovering");
  }
  return createBadge("success", "Healthy");
}

/**
 * @param {Site} site
 * @param {Status} status
 */
function createSitePanel(site, status) {
  const shards = status.shards.filter((shard) => shard.owner === site.id);
  const nodes = status.nodes
    .filter((node) => node.site === site.id)
    .map((node) => createElement(node.reachable ? "span.muted" : "s.error", node.id));
  return createElement(
    `article.panel.site.${site.id}.${site.reachable ? "reachable" : "unreachable"}`,
    createElement(
      "header",
      createElement("h2", createSiteLabel(site.id)),
      site.reachable ? createBadge("success", "reachable") : createBadge("error", "unreachable"),
    ),
    createElement("div.nodes", ...nodes),
    createDescriptionList({
      "Owned shards": formatInteger(shards.length),
      "In flight": formatInteger(sumShards(shards, "in_flight")),
      [`Lag at ${status.site}`]: formatInteger(Math.max(0, ...shards.map((shard) => shard.lag))),
    }),
    createElement("ul.shards", ...shards.map(createShardItem)),
  );
}

/** @param {Shard} shard */
function createShardItem(shard) {
  const item = createElement(
    "li",
    createElement("strong", String(shard.id)),
    createElement("small", `epoch ${shard.epoch}`),
  );
  item.classList.toggle("warning", !shard.lease || shard.recovering || shard.inherited > 0);
  item.title = `Shard ${shard.id}: lease=${shard.lease} lag=${shard.lag} recovering=${shard.recovering} inherited=${shard.inherited}`;
  return item;
}
