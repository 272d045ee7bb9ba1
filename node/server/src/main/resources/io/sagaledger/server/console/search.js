/** @file The search box. */

import { loadAccountDetails } from "./account.js";
import { ApiError, fetchJson } from "./api.js";
import { createElement, getElement, getInput } from "./dom.js";
import { formatError, formatTime } from "./format.js";
import { createKeySearch } from "./keys.js";
import { createGroupDetails, createTransferDetails } from "./transfer.js";

const TRANSFER_ID_PATTERN = /^[0-9a-f]+-[0-9a-f]+-[0-9a-f]{16}$/i;
const ACCOUNT_AND_KEY_PATTERN = /^(\d+)(?:\s+(.+))?$/s;

export async function runSearch() {
  // Each search has its own element, so a slow response cannot replace the result of a later search.
  const output = createElement("div", createElement("p.muted", "Loading…"));
  getElement("result").replaceChildren(output);
  try {
    const result = await loadResult(getInput("query").value.trim());
    output.replaceChildren(...result, createElement("p.muted", `Read at ${formatTime(Date.now())}`));
  } catch (error) {
    output.replaceChildren(createElement("p.error", formatError(error)));
  }
}

/**
 * A key can have any form, so a query that names nothing else is searched as a key.
 * @param {string} query
 */
async function loadResult(query) {
  try {
    return (await loadNamedObject(query)) ?? [createKeySearch(query)];
  } catch (error) {
    if (!isNotFound(error) && !(error instanceof ApiError && error.status === 400)) {
      throw error;
    }
    // The number can be the payee's account, to which the key is not scoped, or part of the key.
    const key = ACCOUNT_AND_KEY_PATTERN.exec(query)?.[2];
    const keys = key === undefined ? [query] : [key, query];
    return [createElement("p.muted", formatError(error)), createKeySearch(...keys)];
  }
}

/** @param {string} query */
async function loadNamedObject(query) {
  if (TRANSFER_ID_PATTERN.test(query)) {
    return loadTransferOrGroup(query.toLowerCase());
  }
  const [, account, key] = ACCOUNT_AND_KEY_PATTERN.exec(query) ?? [];
  if (account === undefined) {
    return null;
  }
  const details =
    key === undefined
      ? await loadAccountDetails(account)
      : createTransferDetails(await fetchJson(`/v1/transfers?${new URLSearchParams({ payer: account, key })}`));
  return [...details, createKeySearchButton(query)];
}

/** @param {string} key */
function createKeySearchButton(key) {
  const button = createElement("button.search-as-key", `Search for ${key} as a key`);
  button.addEventListener("click", () => button.replaceWith(createKeySearch(key)));
  return createElement("p", button);
}

/** @param {string} id The ids of transfers and of groups have the same form. */
async function loadTransferOrGroup(id) {
  try {
    return createTransferDetails(await fetchJson(`/v1/transfers/${id}`));
  } catch (transferError) {
    if (!isNotFound(transferError)) {
      throw transferError;
    }
    const group = await fetchJson(`/v1/transfer-groups/${id}`).catch((groupError) => {
      throw isNotFound(groupError) ? transferError : groupError;
    });
    return createGroupDetails(group);
  }
}

/** @param {unknown} error */
function isNotFound(error) {
  return error instanceof ApiError && error.status === 404;
}
