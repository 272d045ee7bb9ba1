/** @file Text formats. */

export const UNKNOWN_VALUE = "–";

export const formatInteger = new Intl.NumberFormat("en", { maximumFractionDigits: 0 }).format;
export const formatCompactNumber = new Intl.NumberFormat("en", { notation: "compact", maximumFractionDigits: 1 })
  .format;

/** @type {Record<string, number>} The browser's own table differs from ISO 4217, as for IQD. */
let fractionDigitsByCurrency = {};

/** @param {Record<string, number>} digitsByCurrency */
export function setFractionDigits(digitsByCurrency) {
  fractionDigitsByCurrency = digitsByCurrency;
}

/**
 * Uses integer arithmetic, because a floating-point quotient rounds the last digits of large amounts.
 * @param {number} minorUnits
 * @param {string} currency
 */
export function formatAmount(minorUnits, currency) {
  const digitCount = fractionDigitsByCurrency[currency];
  if (digitCount === undefined) {
    return `${currency} ${formatInteger(minorUnits)} minor units`;
  }
  const magnitude = BigInt(Math.abs(minorUnits));
  const scale = 10n ** BigInt(digitCount);
  const fraction = digitCount === 0 ? "" : `.${String(magnitude % scale).padStart(digitCount, "0")}`;
  return `${currency} ${minorUnits < 0 ? "−" : ""}${formatInteger(magnitude / scale)}${fraction}`;
}

/** @param {number | string} time Unix milliseconds or an ISO 8601 string */
export function formatTime(time) {
  return new Date(time).toISOString().replace("T", " ").replace("Z", " UTC");
}

/** @param {unknown} error */
export function formatError(error) {
  return error instanceof Error ? error.message : String(error);
}
