/** @file Detects takeovers in successive statuses and shows the progress of the newest. */

/** @import {Status} from "./api.js" */
import { createBadge, createDescriptionList, createElement, createSiteLabel, createTable, getElement } from "./dom.js";
import { formatInteger, formatTime } from "./format.js";
import { sumShards, WINDOW_MILLIS } from "./history.js";
import { findUnownedShards } from "./sites.js";

/**
 * @typedef {{shardId: number, previousOwner: string, owner: string}} OwnerChange
 * @typedef {{startMillis: number, active: boolean, shardIds: Set<number>, peakInheritedCount: number,
 *   changes: Map<number, OwnerChange>}} Takeover
 */

/** A takeover lasts from the first lost lease or changed owner until all shards are owned and no inherited saga remains. */
export class TakeoverTracker {
  /** @type {Takeover | undefined} */
  newest;
  /** @type {number[]} */
  startTimesMillis = [];
  /** @type {Map<number, string>} */
  #ownersByShard = new Map();

  /**
   * @param {Status} status
   * @param {number} timeMillis
   */
  addStatus(status, timeMillis) {
    const changes = this.#recordOwners(status);
    const unownedIds = findUnownedShards(status).map((shard) => shard.id);
    const inheritedCount = sumShards(status.shards, "inherited");
    const active = unownedIds.length > 0 || inheritedCount > 0;
    if (!this.newest?.active) {
      if (!active && changes.length === 0) {
        return;
      }
      this.newest = { startMillis: timeMillis, active, shardIds: new Set(), peakInheritedCount: 0, changes: new Map() };
      this.startTimesMillis = [
        ...this.startTimesMillis.filter((time) => time > timeMillis - WINDOW_MILLIS),
        timeMillis,
      ];
    }
    const takeover = this.newest;
    for (const change of changes) {
      takeover.changes.set(change.shardId, change);
    }
    takeover.active = active;
    takeover.shardIds = new Set([...takeover.shardIds, ...unownedIds, ...takeover.changes.keys()]);
    takeover.peakInheritedCount = Math.max(takeover.peakInheritedCount, inheritedCount);
  }

  /** @param {Status} status */
  #recordOwners(status) {
    /** @type {OwnerChange[]} */
    const changes = [];
    for (const { id, owner } of status.shards) {
      if (owner !== null) {
        const previousOwner = this.#ownersByShard.get(id) ?? owner;
        this.#ownersByShard.set(id, owner);
        if (previousOwner !== owner) {
          changes.push({ shardId: id, previousOwner, owner });
        }
      }
    }
    return changes;
  }
}

/**
 * @param {Takeover | undefined} takeover
 * @param {Status} status
 */
export function renderTakeover(takeover, status) {
  if (takeover === undefined) {
    getElement("takeover").replaceChildren(
      createElement("p.muted", "No shard has changed its owner since this page was opened."),
    );
    return;
  }
  getElement("takeover").replaceChildren(
    createDescriptionList({
      State: takeover.active ? createBadge("warning", "in progress") : createBadge("success", "complete"),
      Detected: formatTime(takeover.startMillis),
      "Fenced decisions, total": formatInteger(sumShards(status.shards, "fenced_decisions")),
    }),
    createProgressBar("Shards owned again", findUnownedShards(status).length, takeover.shardIds.size),
    createProgressBar("Inherited sagas resumed", sumShards(status.shards, "inherited"), takeover.peakInheritedCount),
    createChangeTable([...takeover.changes.values()]),
  );
}

/**
 * @param {string} label
 * @param {number} remainingCount
 * @param {number} totalCount
 */
function createProgressBar(label, remainingCount, totalCount) {
  const progress = document.createElement("progress");
  progress.value = 1 - remainingCount / Math.max(1, totalCount);
  const text =
    totalCount === 0 ? "none pending" : `${formatInteger(totalCount - remainingCount)} of ${formatInteger(totalCount)}`;
  return createElement("label.progress", createElement("span.muted", label), text, progress);
}

/** @param {OwnerChange[]} changes */
function createChangeTable(changes) {
  const groups = Map.groupBy(changes, (change) => change.previousOwner + change.owner);
  const rows = [...groups.values()].map((group) => [
    createElement("span", createSiteLabel(group[0].previousOwner), " → ", createSiteLabel(group[0].owner)),
    group.map((change) => change.shardId).join(", "),
  ]);
  return rows.length === 0 ? "" : createTable(["Owner", "Shard ids"], rows);
}
