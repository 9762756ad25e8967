const COMPACT_FORMAT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** @param {number} value */
export function formatCompact(value) {
  return COMPACT_FORMAT.format(value);
}

/** Adds thousands separators without converting to a double. @param {string | number} value */
export function formatDecimal(value) {
  return String(value).replace(/^-?\d+/, (digits) => digits.replace(/\B(?=(\d{3})+$)/g, ","));
}

/** @param {string | number} time an ISO-8601 timestamp or epoch milliseconds */
export function formatTime(time) {
  return new Date(time).toLocaleTimeString("en-GB");
}

/** @param {number | string} count @param {string} noun */
export function formatCount(count, noun) {
  return `${formatDecimal(count)} ${noun}${Number(count) === 1 ? "" : "s"}`;
}

/** @param {number} millis */
export function formatDuration(millis) {
  return millis < 1000 ? `${millis} ms` : `${formatDecimal(Math.round(millis / 100) / 10)} s`;
}

/** @param {unknown} value */
export function formatValue(value) {
  if (value === null || value === undefined) {
    return "NULL";
  }
  return typeof value === "object" ? JSON.stringify(value) : String(value);
}
