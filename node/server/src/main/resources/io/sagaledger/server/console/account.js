/** @file Shows one account with its open holds and its entries. */

/** @import {Account, Entry, Transfer} from "./api.js" */
/** @import {Content} from "./dom.js" */
import { fetchJson } from "./api.js";
import { createBadge, createDescriptionList, createElement, createSearchLink, createTable } from "./dom.js";
import { formatAmount, formatError, formatTime } from "./format.js";

const PAGE_SIZE = 20;

/** @type {Record<string, string>} */
const ENTRY_LABELS = {
  opening: "Opening balance",
  deposit: "Deposit",
  withdrawal: "Withdrawal",
  hold: "Reserved for a payment",
  release: "Reservation released",
  credit: "Payment received",
  settle: "Payment sent",
};

/** @param {string} accountId */
export async function loadAccountDetails(accountId) {
  /** @type {Account} */
  const account = await fetchJson(`/v1/accounts/${accountId}`);
  const { id, currency, limits } = account;
  /** @param {number | undefined} limit */
  const formatLimit = (limit) => (limit === undefined ? "none" : formatAmount(limit, currency));
  return [
    createElement(
      "p.summary",
      createBadge(account.status === "open" ? "success" : "warning", account.status),
      `Account ${id}`,
      createElement("span.muted", describeRestrictions(account)),
    ),
    createDescriptionList({
      Available: formatAmount(account.balance, currency),
      Reserved: formatAmount(account.held, currency),
      "Limit per transfer": formatLimit(limits?.per_transfer),
      "Daily limit": formatLimit(limits?.daily),
    }),
    createElement("h3", "Open holds"),
    createPagedTable(
      `/v1/holds?account=${id}&limit=${PAGE_SIZE}`,
      "holds",
      ["Hold", "Payer", "Payee", "Amount", "Deadline"],
      (/** @type {Transfer} */ hold) => [
        createSearchLink(hold.id),
        createSearchLink(hold.payer),
        createSearchLink(hold.payee),
        formatAmount(hold.amount, hold.currency),
        formatTime(hold.deadline),
      ],
    ),
    createElement("h3", "Entries, newest first"),
    createPagedTable(
      `/v1/accounts/${id}/entries?limit=${PAGE_SIZE}`,
      "entries",
      ["Time", "Entry", "Amount", "Available after it", "Transfer"],
      (/** @type {Entry} */ entry) => [
        formatTime(entry.time),
        ENTRY_LABELS[entry.type] ?? entry.type,
        formatAmount(entry.amount, currency),
        formatAmount(entry.balance, currency),
        createSearchLink(entry.transfer_id),
      ],
    ),
  ];
}

/** @param {Account} account */
function describeRestrictions(account) {
  return Object.entries({ "the operator": account.operator_controls, "its bank": account.participant_controls })
    .flatMap(([party, controls]) => (controls && controls.status !== "open" ? `${controls.status} by ${party}` : []))
    .join(", ");
}

/**
 * Loads its pages independently, so that a list that needs an unavailable shard does not hide the account.
 * @template Item
 * @param {string} path has a query string
 * @param {"holds" | "entries"} field
 * @param {string[]} headings
 * @param {(item: Item) => Content[]} createRow
 */
function createPagedTable(path, field, headings, createRow) {
  const output = createElement(`div.${field}`, createElement("p.muted", "Loading…"));
  /**
   * @param {Content[][]} previousRows
   * @param {string} cursor
   */
  async function loadPage(previousRows, cursor) {
    try {
      /** @type {Record<typeof field, Item[]> & {next_cursor: string | null}} */
      const { [field]: items, next_cursor: nextCursor } = await fetchJson(`${path}&${new URLSearchParams({ cursor })}`);
      const rows = [...previousRows, ...items.map(createRow)];
      const isEmpty = rows.length === 0 && nextCursor === null;
      output.replaceChildren(isEmpty ? createElement("p.muted", "None") : createTable(headings, rows));
      if (nextCursor !== null) {
        const button = createElement("button.next-page", "Show more");
        button.addEventListener("click", () => loadPage(rows, nextCursor), { once: true });
        output.append(button);
      }
    } catch (error) {
      output.replaceChildren(createElement("p.error", formatError(error)));
    }
  }
  loadPage([], "");
  return output;
}
