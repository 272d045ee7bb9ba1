/** @file The conservation audit. */

/** @import {Audit} from "./api.js" */
import { fetchJson } from "./api.js";
import { createBadge, createElement, createTable, getElement } from "./dom.js";
import { formatAmount, formatError, formatTime } from "./format.js";

const DEEP_AUDIT_TIMEOUT_MILLIS = 120_000;

export async function refreshAudit() {
  const output = getElement("audit");
  try {
    /** @type {Audit} */
    const audit = await fetchJson("/v1/audit");
    output.replaceChildren(createAuditSummary(audit, "Running totals"), ...createAuditTables(audit));
  } catch (error) {
    output.replaceChildren(createElement("p.error", formatError(error)));
  }
}

export async function runDeepAudit() {
  const button = getElement("deep-audit");
  const output = getElement("deep-audit-result");
  button.toggleAttribute("disabled", true);
  try {
    const audit = await fetchJson("/v1/audit?deep=true", DEEP_AUDIT_TIMEOUT_MILLIS);
    output.replaceChildren(createAuditSummary(audit, "All account and hold records"), ...createAuditTables(audit));
  } catch (error) {
    output.replaceChildren(createElement("p.error", formatError(error)));
  } finally {
    button.toggleAttribute("disabled", false);
  }
}

/**
 * @param {Audit} audit
 * @param {string} scope what the audit summed
 */
function createAuditSummary(audit, scope) {
  const conserved = Object.values(audit.currencies).every((totals) => computeDifference(totals) === 0);
  return createElement(
    "p.summary",
    conserved ? createBadge("success", "Money is conserved") : createBadge("error", "Mismatch"),
    createElement("span.muted", `${scope} at ${formatTime(Date.now())}`),
  );
}

/** @param {Audit} audit */
function createAuditTables(audit) {
  return Object.entries(audit.currencies).map(([currency, totals]) =>
    createTable(
      [currency, "Amount"],
      [
        ["Balances", formatAmount(totals.balances, currency)],
        ["Open holds", formatAmount(totals.open_holds, currency)],
        ["Issued", formatAmount(totals.issued, currency)],
        ["Difference", formatAmount(computeDifference(totals), currency)],
      ],
    ),
  );
}

/** @param {Audit["currencies"][string]} totals */
function computeDifference(totals) {
  return totals.balances + totals.open_holds - totals.issued;
}
