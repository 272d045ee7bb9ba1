/** @file Text formats. */

export const formatInteger = new Intl.NumberFormat("en", { maximumFractionDigits: 0 }).format;
export const formatCompactNumber = new Intl.NumberFormat("en", { notation: "compact", maximumFractionDigits: 1 })
  .format;
export const formatTime = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" }).format;

/** @param {unknown} error */
export function formatError(error) {
  return error instanceof Error ? error.message : String(error);
}
