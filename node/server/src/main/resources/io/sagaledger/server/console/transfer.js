/** @file Shows one transfer and its steps, or one group and its legs. */

/** @import {Step, Transfer, TransferGroup} from "./api.js" */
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

const WAITING_LEG_DESCRIPTION = "The money is reserved until the other legs of the group are ready.";

/** @type {Record<string, string>} */
const REASON_DESCRIPTIONS = {
  insufficient_funds: "The payer's available balance was too low.",
  limit_exceeded: "The amount exceeded the payer's limit per transfer or per day.",
  net_debit_cap_exceeded: "The amount exceeded the headroom of the net debit cap of the payer's bank.",
  payer_frozen: "The payer's account was frozen.",
  payer_closed: "The payer's account was closed.",
  payee_not_found: "The payee's account did not exist.",
  payee_closed: "The payee's account was closed.",
  payer_suspended: "The payer's bank was suspended.",
  payee_suspended: "The payee's bank was suspended.",
  currency_mismatch: "The accounts have different currencies.",
  declined: "The payer's bank declined the payment.",
  rejected: "A participant or the operator rejected the hold or recall.",
  voided: "The payer's bank or the operator voided the hold.",
  expired: "The deadline passed without a decision.",
  group_failed: "Another leg of the group failed.",
  capacity_exceeded: "A shard had no capacity or quota for its part of the group.",
  duplicate_transaction: "Another transfer of the payer's bank has this transaction id.",
  lost_in_recovery: "A forced recovery lost a part of the group.",
  refund_exceeds_captured: "The refunds would have exceeded the amount that was paid.",
  payee_declined: "The payee's bank declined the credit.",
  issuance_limit_exceeded: "The deposit would have exceeded the limit of money issued in this currency.",
};

const OFFLINE_REASON_CODE = "AB08";
const OFFLINE_DESCRIPTION =
  "The payee's bank was offline, signed off or behind on its notices, unless it gave the code AB08 itself.";

/**
 * @param {string | null} reason
 * @param {string | null | undefined} reasonCode
 */
function describeReason(reason, reasonCode) {
  return reason === "payee_declined" && reasonCode === OFFLINE_REASON_CODE
    ? OFFLINE_DESCRIPTION
    : REASON_DESCRIPTIONS[reason ?? ""];
}

/** @param {Transfer} transfer */
function describeState({ state, kind, group_id }) {
  if (state === "held" && kind === "recall") {
    return "No money is reserved. The payer's participant can return it until the deadline.";
  }
  return state === "held" && group_id !== undefined ? WAITING_LEG_DESCRIPTION : STATE_DESCRIPTIONS[state];
}

/** @param {Transfer} transfer */
export function createTransferDetails(transfer) {
  const { reason, currency } = transfer;
  const stateDescription = describeState(transfer);
  const participants = [transfer.payer_participant, transfer.payee_participant];
  return [
    createSummary(transfer.kind, transfer),
    createElement("p.explanation", [describeReason(reason, transfer.reason_code), stateDescription].join(" ").trim()),
    createDescriptionList({
      Accounts: createElement("span", createSearchLink(transfer.payer), " → ", createSearchLink(transfer.payee)),
      ...(participants.some((name) => name)
        ? { Participants: participants.map((name) => name ?? UNKNOWN_VALUE).join(" → ") }
        : {}),
      [transfer.group_id === undefined ? "Amount" : "Amount of this leg"]: formatAmount(transfer.amount, currency),
      Captured: formatAmount(transfer.captured_amount, currency),
      ...(transfer.refunded_amount ? { Refunded: formatAmount(transfer.refunded_amount, currency) } : {}),
      ...(transfer.refunded_amount === null ? { Refunded: "unknown" } : {}),
      Fee: formatAmount(transfer.fee, currency),
      Deadline: formatTime(transfer.deadline),
      ...(transfer.refund_of === undefined ? {} : { "Refund of": createSearchLink(transfer.refund_of) }),
      ...(transfer.group_id === undefined ? {} : { Group: createSearchLink(transfer.group_id) }),
      Key: transfer.key ?? UNKNOWN_VALUE,
      ...(transfer.transaction_id && { "Transaction id": transfer.transaction_id }),
      ...(transfer.reference === undefined ? {} : { Reference: transfer.reference }),
      ...(transfer.reason_code ? { "Reason code": transfer.reason_code } : {}),
      ...(transfer.window === undefined ? {} : { Window: String(transfer.window) }),
      ...(transfer.voidable ? { Voidable: "yes" } : {}),
    }),
    createStepTable(transfer.steps),
    ...(transfer.metadata === undefined ? [] : [createTable(["Metadata", "Value"], Object.entries(transfer.metadata))]),
  ];
}

/** @param {TransferGroup} group */
export function createGroupDetails(group) {
  const failure = group.reason === null ? "" : `Leg ${group.failed_leg} failed.`;
  const reasonCode = group.legs.find(({ leg }) => leg === group.failed_leg)?.reason_code;
  return [
    createSummary("transfer group", group),
    createElement("p.explanation", [failure, describeReason(group.reason, reasonCode)].join(" ").trim()),
    createTable(
      ["Leg", "Transfer", "Payer", "Payee", "Amount", "State"],
      group.legs.map((leg) => [
        String(leg.leg),
        createSearchLink(leg.id),
        createSearchLink(leg.payer),
        createSearchLink(leg.payee),
        formatAmount(leg.amount, leg.currency),
        leg.state,
      ]),
    ),
  ];
}

/**
 * @param {string} kind
 * @param {Transfer | TransferGroup} subject
 */
function createSummary(kind, { id, state, reason }) {
  return createElement(
    "p.summary",
    createBadge(state === "completed" ? "success" : "warning", reason === null ? state : `${state}: ${reason}`),
    createElement("span.muted", `${kind} `, createElement("code", id)),
  );
}

/** @param {Step[]} steps */
function createStepTable(steps) {
  return createTable(
    ["Step", "Site", "Epoch", "Time"],
    steps.map((step) => [step.name, createSiteLabel(step.site), String(step.epoch), formatTime(step.time)]),
  );
}
