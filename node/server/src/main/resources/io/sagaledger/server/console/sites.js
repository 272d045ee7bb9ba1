/** @file The five sites with the shards that each owns, and the health summary in the page header. */

/** @import {ClusterMap, Shard, Site, Status} from "./api.js" */
import { getAuditFinding } from "./audit.js";
import { createBadge, createDescriptionList, createElement, createSiteLabel, getElement } from "./dom.js";
import { formatInteger, UNKNOWN_VALUE } from "./format.js";
import { sumShards } from "./history.js";

/**
 * @param {Status} status
 * @param {boolean} isCurrent whether the shards' figures are current and complete
 * @param {ClusterMap["nodes"]} addresses
 */
export function renderSites(status, isCurrent, addresses) {
  getElement("sites").replaceChildren(...status.sites.map((site) => createSitePanel(site, status, isCurrent)));
  getElement("health").replaceChildren(
    createHealthBadge(status, isCurrent),
    createElement("span.muted", `as seen by ${status.node}${status.has_quorum ? "" : explainLostQuorum(status)}`),
  );
  renderNodeLinks(isCurrent ? [] : addresses.filter((address) => address.id !== status.node));
}

/**
 * A node cannot tell sites that are down from sites that only it does not reach.
 * @param {Status} status
 */
function explainLostQuorum(status) {
  const reachableCount = status.sites.filter((site) => site.reachable).length;
  return (
    `, which reaches ${reachableCount} of ${status.sites.length} sites. ` +
    "Unless three other sites reach each other, payments have stopped everywhere."
  );
}

/**
 * @param {string} cause
 * @param {ClusterMap["nodes"]} otherAddresses
 */
export function renderStaleStatus(cause, otherAddresses) {
  getElement("health").replaceChildren(
    createBadge("error", "No status from this node"),
    createElement("span.muted", `The data below is stale. ${cause}`),
  );
  for (const badge of getElement("sites").querySelectorAll(".badge")) {
    badge.replaceWith(createBadge("warning", "unknown"));
  }
  for (const figure of getElement("sites").querySelectorAll("dd")) {
    figure.textContent = UNKNOWN_VALUE;
  }
  for (const list of getElement("sites").querySelectorAll(".shards")) {
    list.replaceChildren();
  }
  renderNodeLinks(otherAddresses);
}

/**
 * Keeps unchanged links, because replacing one would cancel a click on it.
 * @param {ClusterMap["nodes"]} addresses
 */
function renderNodeLinks(addresses) {
  const links = addresses.map(({ id, host, api_port: port }) => {
    const link = createElement("a", id);
    link.setAttribute("href", `${location.protocol}//${host.includes(":") ? `[${host}]` : host}:${port}/console`);
    return link;
  });
  const content = createElement("p.summary", ...(links.length === 0 ? [] : ["Open another node:", ...links]));
  if (!content.isEqualNode(getElement("node-links").firstChild)) {
    getElement("node-links").replaceChildren(content);
  }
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

/**
 * @param {Status} status
 * @param {boolean} isCurrent
 */
function createHealthBadge(status, isCurrent) {
  if (!status.has_quorum) {
    return createBadge("error", "No quorum: payments have stopped here");
  }
  const unownedCount = findUnownedShards(status).length;
  if (unownedCount > 0) {
    return createBadge(
      "error",
      `Unavailable: ${unownedCount} ${unownedCount === 1 ? "shard has" : "shards have"} no owner, which stops their payments`,
    );
  }
  if (getAuditFinding() !== "") {
    return createBadge("error", `Audit: ${getAuditFinding()}`);
  }
  const unreachableCount = status.nodes.filter((node) => !node.reachable).length;
  if (unreachableCount > 0) {
    return createBadge("warning", `Degraded: ${unreachableCount} of ${status.nodes.length} nodes unreachable`);
  }
  if (!isCurrent) {
    return createBadge("warning", "Degraded: shards are recovering");
  }
  return createBadge("success", "Healthy");
}

/**
 * @param {Site} site
 * @param {Status} status
 * @param {boolean} isCurrent
 */
function createSitePanel(site, status, isCurrent) {
  /** @param {number} value */
  const formatFigure = (value) => (isCurrent ? formatInteger(value) : UNKNOWN_VALUE);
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
      "Owned shards": formatFigure(shards.length),
      "In flight": formatFigure(sumShards(shards, "in_flight")),
      [`Lag at ${status.site}`]: formatFigure(Math.max(0, ...shards.map((shard) => shard.lag))),
    }),
    createElement("ul.shards", ...(status.has_quorum ? shards.map(createShardItem) : [])),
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
