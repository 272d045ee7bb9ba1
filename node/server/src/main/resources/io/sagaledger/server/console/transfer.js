/** @file Shows one transfer and its steps. */

/** @import {Step, Transfer} from "./api.js" */
import {
  createBadge,
  createDescriptionList,
  createElement,
  createSearchLink,
  createSiteLabel,
  createTable,
} from "./dom.js";
import { formatAmount, formatTime, UNKNOWN_VALUE } from "./format.js";

/** @type {Record<string, string>} */
const STATE_DESCRIPTIONS = {
  approving: "The money is reserved while the payment is checked and approved.",
  held: "The money is reserved until the payee accepts or rejects it, or until the deadline.",
  crediting: "The money is being credited.",
  completed: "The money was paid.",
  compensated: "No money was paid, and none remains reserved.",
};

/** @type {Record<string, string>} */
const REASON_DESCRIPTIONS = {
  insufficient_funds: "The payer's available balance was too low.",
  limit_exceeded: "The amount exceeded the payer's limit per transfer or per day.",
  payer_frozen: "The payer's account was frozen.",
  payer_closed: "The payer's account was closed.",
  payee_not_found: "The payee's account did not exist.",
  payee_closed: "The payee's account was closed.",
  currency_mismatch: "The accounts have different currencies.",
  declined: "The payer's bank declined the payment.",
  rejected: "The payee or the operator rejected the hold.",
  expired: "The deadline passed without a decision.",
  refund_exceeds_captured: "The refunds would have exceeded the amount that was paid.",
  payee_declined: "The payee's bank declined the credit.",
  issuance_limit_exceeded: "The deposit would have exceeded the limit of money issued in this currency.",
};

/** @param {Transfer} transfer */
export function createTransferDetails(transfer) {
  const { state, reason, currency } = transfer;
  return [
    createElement(
      "p.summary",
      createBadge(state === "completed" ? "success" : "warning", reason === null ? state : `${state}: ${reason}`),
      createElement("span.muted", `${transfer.kind} `, createElement("code", transfer.id)),
    ),
    createElement("p.explanation", [REASON_DESCRIPTIONS[reason ?? ""], STATE_DESCRIPTIONS[state]].join(" ").trim()),
    createDescriptionList({
      Accounts: createElement("span", createSearchLink(transfer.payer), " → ", createSearchLink(transfer.payee)),
      Amount: formatAmount(transfer.amount, currency),
      Captured: formatAmount(transfer.captured_amount, currency),
      Fee: formatAmount(transfer.fee, currency),
      Deadline: formatTime(transfer.deadline),
      ...(transfer.refund_of === undefined ? {} : { "Refund of": createSearchLink(transfer.refund_of) }),
      Key: transfer.key ?? UNKNOWN_VALUE,
      ...(transfer.reference === undefined ? {} : { Reference: transfer.reference }),
    }),
    createStepTable(transfer.steps),
  ];
}

/** @param {Step[]} steps */
function createStepTable(steps) {
  return createTable(
    ["Step", "Site", "Epoch", "Time"],
    steps.map((step) => [step.name, createSiteLabel(step.site), String(step.epoch), formatTime(step.time)]),
  );
}
