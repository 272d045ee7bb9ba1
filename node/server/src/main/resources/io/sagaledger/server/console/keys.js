/** @file Searches every account for a key. */

/** @import {KeyMatchPage, Transfer} from "./api.js" */
import { ApiError, fetchJson } from "./api.js";
import { createElement, createSearchLink, createTable } from "./dom.js";
import { formatAmount, formatError, formatInteger } from "./format.js";
import { createTransferDetails } from "./transfer.js";

const PAGE_SIZE = 20;

/**
 * Returns an element that shows the matches as they arrive. The search ends when the element leaves the document.
 * @param {string[]} keys the readings of one query, which are searched in turn
 */
export function createKeySearch(...keys) {
  const results = createElement("div");
  const progress = createElement("p.muted", "Searching every account for this key…");
  const output = createElement("div.key-search", progress, results);
  /** @type {Transfer[]} */
  const transfers = [];
  /** @type {KeyMatchPage["matches"]} */
  const unreadMatches = [];
  /** @type {string | null} */
  let cursor = "0";

  /** @param {number} maxCount */
  async function loadNextTransfers(maxCount) {
    if (unreadMatches.length === 0 && cursor !== null) {
      /** @type {KeyMatchPage} */
      const page = await fetchJson(`/v1/key-search?${new URLSearchParams({ key: keys[0], cursor })}`);
      unreadMatches.push(...page.matches);
      cursor = page.next_cursor;
      if (cursor === null && keys.length > 1) {
        keys.shift();
        cursor = "0";
      }
    }
    const ids = unreadMatches.slice(0, maxCount).map((match) => match.transfer_id);
    if (ids.length > 0) {
      transfers.push(...(await Promise.all(ids.map((id) => fetchJson(`/v1/transfers/${id}`)))));
      unreadMatches.splice(0, ids.length);
      results.replaceChildren(...createMatchViews(transfers));
    }
  }

  /** @param {string} text */
  function pauseSearch(text) {
    const button = createElement("button.next-page", "Continue");
    button.addEventListener("click", continueSearch, { once: true });
    progress.replaceChildren(`${text} `, button);
  }

  async function continueSearch() {
    const maxCount = transfers.length + PAGE_SIZE;
    try {
      do {
        await loadNextTransfers(maxCount - transfers.length);
        if (cursor === null && unreadMatches.length === 0) {
          progress.textContent = describeResult(transfers.length);
          return;
        }
        // A cursor is the position of an account in the search.
        progress.textContent = `Searched about ${formatInteger(Number(cursor))} accounts for this key…`;
      } while (output.isConnected && transfers.length < maxCount);
      pauseSearch("More transfers may have this key.");
    } catch (error) {
      if (error instanceof ApiError && error.status === 400) {
        progress.replaceWith(createElement("p.error", formatError(error)));
      } else {
        pauseSearch(`The search for this key is incomplete: ${formatError(error)}`);
      }
    }
  }

  continueSearch();
  return output;
}

/** @param {number} count */
function describeResult(count) {
  if (count === 0) {
    return (
      "No transfer has this key. The search omits recalls, which only their id finds. " +
      "Keys expire, by default after 24 hours; an older transfer is in its account's entries."
    );
  }
  return count === 1 ? "One transfer has this key." : `${formatInteger(count)} transfers have this key.`;
}

/** @param {Transfer[]} transfers */
function createMatchViews(transfers) {
  if (transfers.length === 1) {
    return transfers.flatMap(createTransferDetails);
  }
  const rows = transfers.map((transfer) => [
    createSearchLink(transfer.id),
    createSearchLink(transfer.payer),
    createSearchLink(transfer.payee),
    formatAmount(transfer.amount, transfer.currency),
    transfer.state,
  ]);
  return [createTable(["Transfer", "Payer", "Payee", "Amount", "State"], rows)];
}
