/** @file The search box. */

import { loadAccountDetails } from "./account.js";
import { fetchJson } from "./api.js";
import { createElement, getElement, getInput } from "./dom.js";
import { formatError } from "./format.js";
import { createTransferDetails } from "./transfer.js";

const TRANSFER_ID_PATTERN = /^[0-9a-f]+-[0-9a-f]+-[0-9a-f]{16}$/i;
const ACCOUNT_AND_KEY_PATTERN = /^(\d+)(?:\s+(.+))?$/s;

export async function runSearch() {
  // Each search has its own element, so a slow response cannot replace the result of a later search.
  const output = createElement("div", createElement("p.muted", "Loading…"));
  getElement("result").replaceChildren(output);
  try {
    output.replaceChildren(...(await loadResult(getInput("query").value.trim())));
  } catch (error) {
    output.replaceChildren(createElement("p.error", formatError(error)));
  }
}

/** @param {string} query */
async function loadResult(query) {
  if (TRANSFER_ID_PATTERN.test(query)) {
    return createTransferDetails(await fetchJson(`/v1/transfers/${query.toLowerCase()}`));
  }
  const [, account, key] = ACCOUNT_AND_KEY_PATTERN.exec(query) ?? [];
  if (account === undefined) {
    throw new Error(
      `This is neither an account number nor a transfer id. If it is a key, put its account first: 42 ${query}`,
    );
  }
  return key === undefined
    ? loadAccountDetails(account)
    : createTransferDetails(await fetchJson(`/v1/transfers?${new URLSearchParams({ payer: account, key })}`));
}
