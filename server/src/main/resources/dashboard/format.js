/** @import { ResultWindow, View } from "./api.js" */

const MAX_SCALE = 38;
const DATE_FORMAT = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium" });
const COMPACT_FORMAT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const SCIENTIFIC_FORMAT = new Intl.NumberFormat("en", { notation: "scientific", maximumSignificantDigits: 2 });
/** The compact notation ends with trillions. */
const MIN_SCIENTIFIC_VALUE = 1e15;
const LONG_DURATION_UNITS = /** @type {const} */ ([["d", 86_400_000], ["h", 3_600_000], ["min", 60_000]]);

/** @param {number} value */
export function formatCompact(value) {
  return (Math.abs(value) < MIN_SCIENTIFIC_VALUE ? COMPACT_FORMAT : SCIENTIFIC_FORMAT).format(value);
}

/** Adds thousands separators without converting to a double. @param {string | number} value */
export function formatDecimal(value) {
  return String(value).replace(/^-?\d+/, (digits) => digits.replace(/\B(?=(\d{3})+$)/g, ","));
}

/** @param {string | number} time an ISO-8601 timestamp or epoch milliseconds */
export function formatTimeOfDay(time) {
  return new Date(time).toLocaleTimeString("en-GB");
}

/** Adds the date unless it is today. @param {string | number} time as for formatTimeOfDay */
export function formatTime(time) {
  const date = DATE_FORMAT.format(new Date(time));
  return (date === DATE_FORMAT.format() ? "" : `${date} `) + formatTimeOfDay(time);
}

/** Adds milliseconds unless both bounds of the window are whole seconds. @param {ResultWindow} result */
export function formatWindowEnd(result) {
  const end = new Date(result.window_end);
  const hasFraction = end.getMilliseconds() !== 0 || new Date(result.window_start).getMilliseconds() !== 0;
  return formatTime(result.window_end) + (hasFraction ? `.${String(end.getMilliseconds()).padStart(3, "0")}` : "");
}

/** Returns the mark of a window that lacks events, or "". @param {ResultWindow} result */
export function getWindowMark(result) {
  if (result.skipped) {
    return "skipped";
  }
  return result.incomplete ? "incomplete" : "";
}

/** Orders the texts of two numbers exactly. @param {string} first @param {string} second */
export function compareNumbers(first, second) {
  const difference = Number(first) - Number(second);
  if (difference !== 0 || /e/i.test(first + second)) {
    return difference;
  }
  const [firstUnits, secondUnits] = [first, second].map((text) => {
    const [integer, fraction = ""] = text.split(".");
    return BigInt(integer + fraction.padEnd(MAX_SCALE, "0"));
  });
  return Number(firstUnits - secondUnits);
}

/** @param {number | string} count @param {string} noun */
export function formatCount(count, noun) {
  return `${formatDecimal(count)} ${noun}${Number(count) === 1 ? "" : "s"}`;
}

/** @param {number} millis */
export function formatDuration(millis) {
  return millis < 1000 ? `${millis} ms` : `${formatDecimal(Math.round(millis / 100) / 10)} s`;
}

/** Returns a text such as "12 h 51 min 39 s". @param {number} millis @returns {string} */
export function formatWindowLength(millis) {
  const unit = LONG_DURATION_UNITS.find(([, unitMillis]) => millis >= unitMillis);
  if (unit === undefined) {
    return formatDuration(millis);
  }
  const [name, unitMillis] = unit;
  const rest = millis % unitMillis === 0 ? "" : ` ${formatWindowLength(millis % unitMillis)}`;
  return `${Math.floor(millis / unitMillis)} ${name}${rest}`;
}

/** @param {View} view */
export function describeWindows(view) {
  const [size, step] = [view.window_size_ms, view.window_ms].map(formatWindowLength);
  if (view.window_kind === "unbounded") {
    return `${step} of updates`;
  }
  if (view.window_kind === "cumulate") {
    return `${step} step of a cumulative window of ${size}`;
  }
  return view.window_size_ms > view.window_ms ? `${size} window, which slides by ${step}` : `${size} window`;
}

/**
 * As formatValue, but quotes a string that would look like NULL, like a quoted string, or like one without its spaces.
 * @param {unknown} value
 */
export function formatCell(value) {
  return typeof value === "string" && /^(null)?$|^["\s]|\s$/i.test(value) ? JSON.stringify(value) : formatValue(value);
}

/** Returns the value that formatCell shows as this text. NULL may have any letter case. @param {string} text */
export function parseCell(text) {
  if (/^null$/i.test(text)) {
    return null;
  }
  try {
    return text.startsWith('"') ? String(JSON.parse(text)) : text;
  } catch {
    // The quote is part of the text, or its closing one is not typed yet.
    return text;
  }
}

/** @param {unknown} value */
export function formatValue(value) {
  return String(value ?? "NULL");
}

/** Escapes the characters that would reverse the text after them. @param {unknown} message */
export function formatMessage(message) {
  return formatValue(message).replace(/\p{Bidi_Control}/gu, (control) => `\\u${control.charCodeAt(0).toString(16).padStart(4, "0")}`);
}
