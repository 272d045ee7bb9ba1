/** @file Looks up one transfer and shows its steps. */

/** @import {Step, Transfer} from "./api.js" */
import { fetchJson } from "./api.js";
import {
  createBadge,
  createDescriptionList,
  createElement,
  createSiteLabel,
  createTable,
  getElement,
  getInput,
} from "./dom.js";
import { formatError, formatInteger } from "./format.js";

export async function findTransfer() {
  const idOrKey = getInput("transfer-id").value;
  const payer = getInput("transfer-payer").value;
  const path =
    payer === ""
      ? `/v1/transfers/${encodeURIComponent(idOrKey.trim())}`
      : `/v1/transfers?${new URLSearchParams({ payer, key: idOrKey })}`;
  // Each lookup has its own element, so a slow response cannot replace the result of a later lookup.
  const output = createElement("div", createElement("p.muted", "Loading…"));
  getElement("transfer").replaceChildren(output);
  try {
    output.replaceChildren(...createTransferDetails(await fetchJson(path)));
  } catch (error) {
    output.replaceChildren(createElement("p.error", formatError(error)));
  }
}

/** @param {Transfer} transfer */
function createTransferDetails(transfer) {
  const state = transfer.reason === null ? transfer.state : `${transfer.state}: ${transfer.reason}`;
  return [
    createElement(
      "p.summary",
      createBadge(transfer.state === "completed" ? "success" : "warning", state),
      createElement("span.muted", `${transfer.kind} `, createElement("code", transfer.id)),
    ),
    createDescriptionList({
      Accounts: `${transfer.payer ?? "–"} → ${transfer.payee ?? "–"}`,
      [`${transfer.currency} minor units`]: formatInteger(transfer.amount),
      Captured: formatInteger(transfer.captured_amount),
      Fee: formatInteger(transfer.fee),
      Key: transfer.key ?? "–",
      ...(transfer.reference === undefined ? {} : { Reference: transfer.reference }),
    }),
    createStepTable(transfer.steps),
  ];
}

/** @param {Step[]} steps */
function createStepTable(steps) {
  return createTable(
    ["Step", "Site", "Epoch", "Time"],
    steps.map((step) => [step.name, createSiteLabel(step.site), String(step.epoch), step.time]),
  );
}
