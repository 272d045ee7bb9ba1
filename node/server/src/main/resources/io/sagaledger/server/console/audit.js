/** @file The conservation audit. */

/** @import {Audit} from "./api.js" */
import { fetchJson } from "./api.js";
import { createBadge, createElement, createTable, getElement } from "./dom.js";
import { formatAmount, formatError, formatInteger, formatTime } from "./format.js";

const DEEP_AUDIT_TIMEOUT_MILLIS = 120_000;

/**
 * What the latest audit of each kind found wrong, or an empty string.
 * @type {{running: string, deep: string}}
 */
const findings = { running: "", deep: "" };

export function getAuditFinding() {
  return findings.running || findings.deep;
}

export async function refreshAudit() {
  const output = getElement("audit");
  try {
    /** @type {Audit} */
    const audit = await fetchJson("/v1/audit");
    findings.running = describeFinding(audit);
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
    findings.deep = describeFinding(audit);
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
  const finding = describeFinding(audit);
  return createElement(
    "p.summary",
    finding === "" ? createBadge("success", "Money is conserved") : createBadge("error", finding),
    createElement("span.muted", `${scope} at ${formatTime(Date.now())}`),
  );
}

/**
 * A lost debit and a lost credit of one amount cancel in the totals.
 * @param {Audit} audit
 */
function describeFinding(audit) {
  const conserved = Object.values(audit.currencies).every((totals) => computeDifference(totals) === 0);
  const lossCount = audit.losses?.count ?? 0;
  const losses = `${formatInteger(lossCount)} unresolved ${lossCount === 1 ? "loss" : "losses"}`;
  return [...(conserved ? [] : ["Mismatch"]), ...(lossCount === 0 ? [] : [losses])].join(", ");
}

/** @param {Audit} audit */
function createAuditTables(audit) {
  const rows = (audit.losses?.transfers ?? []).map((loss) => [
    loss.id,
    loss.missing,
    String(loss.payee),
    formatAmount(loss.amount, loss.currency),
  ]);
  return [
    ...(rows.length === 0 ? [] : [createTable(["Lost transfer", "Missing", "Payee", "Amount"], rows)]),
    ...createCurrencyTables(audit),
  ];
}

/** @param {Audit} audit */
function createCurrencyTables(audit) {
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
