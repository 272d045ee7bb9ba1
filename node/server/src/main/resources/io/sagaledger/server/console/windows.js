/** @file The newest settlement windows, and the positions of a closed one. */

/** @import {SettlementWindow} from "./api.js" */
import { fetchJson } from "./api.js";
import { createBadge, createElement, createTable, getElement } from "./dom.js";
import { formatAmount, formatError, formatInteger, formatTime, UNKNOWN_VALUE } from "./format.js";

const WINDOW_COUNT = 8;
const MAX_POSITION_COUNT = 50;

/** The list as JSON text. Rendering it again would take the focus from its buttons. */
let renderedList = "";
let selectedId = 0;

export async function refreshWindows() {
  const output = getElement("windows");
  try {
    /** @type {{windows: SettlementWindow[]}} */
    const { windows } = await fetchJson(`/v1/windows?limit=${WINDOW_COUNT}`);
    if (JSON.stringify(windows) !== renderedList) {
      renderedList = JSON.stringify(windows);
      output.replaceChildren(createTable(["Window", "State", "Opened", "Cutoff", "Closed"], windows.map(createRow)));
    }
  } catch (error) {
    renderedList = "";
    output.replaceChildren(createElement("p.error", formatError(error)));
  }
}

/** @param {SettlementWindow} settlementWindow */
function createRow({ id, state, recovered, opened_at, cutoff_at, closed_at }) {
  const button = createElement("button.link", String(id));
  button.addEventListener("click", () => showPositions(id));
  return [
    state === "closed" ? button : String(id),
    createBadge(state === "closing" || recovered ? "warning" : "success", recovered ? `${state}, recovered` : state),
    ...[opened_at, cutoff_at, closed_at].map((time) => (time === null ? UNKNOWN_VALUE : formatTime(time))),
  ];
}

/** @param {number} id */
async function showPositions(id) {
  selectedId = id;
  const content = await fetchJson(`/v1/windows/${id}`).then(createPositions, (error) => [
    createElement("p.error", formatError(error)),
  ]);
  if (selectedId === id) {
    getElement("window-positions").replaceChildren(...content);
  }
}

/** @param {SettlementWindow} settlementWindow */
function createPositions({ id, positions }) {
  if (positions === undefined) {
    return [createElement("p.muted", `The retention has deleted the positions of window ${id}.`)];
  }
  const largest = [...positions]
    .sort((first, second) => Math.abs(second.net) - Math.abs(first.net))
    .slice(0, MAX_POSITION_COUNT);
  const count = `${formatInteger(largest.length)} of ${formatInteger(positions.length)}`;
  return [
    createElement("p.muted", `Window ${id}: ${count} positions, the largest net amounts first.`),
    createTable(
      ["Participant", "Sent", "Received", "Net", "Fees", "Payments sent", "Payments received"],
      largest.map((position) => [
        position.participant ?? "Operator",
        ...[position.sent, position.received, position.net, position.fees].map(
          // JSON.parse rounds a total above 2^53.
          (total) => (Number.isSafeInteger(total) ? "" : "≈ ") + formatAmount(total, position.currency),
        ),
        formatInteger(position.sent_count),
        formatInteger(position.received_count),
      ]),
    ),
  ];
}
