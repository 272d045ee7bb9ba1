/** @file The participants' net debit caps and their headroom. */

import { fetchJson } from "./api.js";
import { createBadge, createElement, createTable, getElement, getInput } from "./dom.js";
import { formatAmount, formatError, formatInteger } from "./format.js";

const MAX_ROW_COUNT = 50;
/** The fraction of a cap at which the alert on the headroom fires. */
const LOW_HEADROOM_FRACTION = 0.1;
const HEADINGS = ["Name", "Cap", "Exposure", "Of which in flight", "Headroom"];

/** @typedef {{participant: string, currency: string, amount: number, exposure: number, headroom: number, reserved: number}} Cap */

/** @type {Cap[] | null} The lowest share of headroom first. Null before the first response, and after an error. */
let caps = null;

export async function refreshCaps() {
  try {
    /** @type {{caps: Cap[]}} */
    const list = await fetchJson("/v1/caps");
    caps = list.caps
      .filter(({ amount }) => amount !== null)
      .sort((first, second) => computeHeadroomFraction(first) - computeHeadroomFraction(second));
    renderCaps();
  } catch (error) {
    caps = null;
    getElement("caps").replaceChildren(createElement("p.error", formatError(error)));
  }
}

export function renderCaps() {
  if (caps === null) {
    return;
  }
  const filter = getInput("cap-filter").value.trim().toLowerCase();
  const matches = caps.filter(({ participant }) => participant.toLowerCase().includes(filter));
  getElement("caps").replaceChildren(
    createElement(
      "p.muted",
      caps.length === 0
        ? "No participant has a cap."
        : `Showing ${formatInteger(Math.min(matches.length, MAX_ROW_COUNT))} of ${formatInteger(caps.length)}, the most used first.`,
    ),
    ...(matches.length === 0 ? [] : [createTable(HEADINGS, matches.slice(0, MAX_ROW_COUNT).map(createRow))]),
  );
}

/** @param {Cap} cap */
function createRow(cap) {
  const severity =
    cap.headroom <= 0 ? "error" : computeHeadroomFraction(cap) < LOW_HEADROOM_FRACTION ? "warning" : "success";
  return [
    cap.participant,
    ...[cap.amount, cap.exposure, cap.reserved].map((amount) => formatAmount(amount, cap.currency)),
    createBadge(severity, formatAmount(cap.headroom, cap.currency)),
  ];
}

/** @param {Cap} cap */
function computeHeadroomFraction({ amount, headroom }) {
  return headroom / Math.max(1, amount);
}
