import { createElement } from "./dom.js";
import { formatCell, formatCount, formatDecimal, formatMessage, formatValue } from "./format.js";

/** @import { Column, Row, View } from "./api.js" */
/** @typedef {Record<string, string | null>} Key the text of each key column, or null for NULL */
/** @typedef {(view: View, key: Key) => void} KeyListener */

const NUMERIC_TYPE = /^(INT|BIGINT|DOUBLE|DECIMAL)/;
const NESTED_TYPE = /^(ARRAY|MAP|ROW)</;
const WINDOW_COLUMNS = ["window_start", "window_end", "window_time"];

/** Returns the columns to show, the rank first. @param {View} view */
export function listColumns(view) {
  return view.columns
    .filter((column) => !WINDOW_COLUMNS.includes(column.name))
    .sort((first, second) => Number(second.name === view.rank_column) - Number(first.name === view.rank_column));
}

/** @param {View} view @param {Column} column */
export function isMeasure(view, column) {
  // Nothing tells an id from an amount in the columns of an event.
  return !view.row_stream && NUMERIC_TYPE.test(column.type)
    && !view.key_columns.includes(column.name) && column.name !== view.rank_column;
}

/** @param {Column} column */
export function isSortable(column) {
  return !NESTED_TYPE.test(column.type);
}

/** @param {View} view @param {Row} row @returns {Key} */
export function getKey(view, row) {
  return Object.fromEntries(view.key_columns.map((name) => [name, row[name] === null ? null : String(row[name])]));
}

/** @param {View} view @param {string} name */
export function isStringColumn(view, name) {
  return view.columns.some((column) => column.name === name && column.type === "STRING");
}

/** Returns the query parameters that select exactly this key. @param {View} view @param {Key} key */
export function createKeyFilter(view, key) {
  return new URLSearchParams(Object.entries(key).map(([name, text]) =>
    text === null || isStringColumn(view, name) ? [`key_json.${name}`, JSON.stringify(text)] : [`key.${name}`, text]));
}

/** Returns whether the row was published before the view got its present columns. @param {View} view @param {Row} row */
export function hasEarlierColumns(view, row) {
  return row._omitted_group_count === undefined && view.columns.some(({ name }) => !Object.hasOwn(row, name));
}

/**
 * Returns the table rows of one result row: its values, if it has any, and its error, if it has one.
 * @param {View} view @param {Column[]} columns @param {Row} row
 * @param {(cell: HTMLElement, column: Column) => void} [decorateCell]
 */
export function createRowCells(view, columns, row, decorateCell) {
  if (row._omitted_group_count !== undefined) {
    return [[createErrorCell(`${formatCount(String(row._omitted_group_count), "group")} omitted: ${row._error}`, columns)]];
  }
  const cells = columns.map((column) => {
    const value = row[column.name];
    const cell = isMeasure(view, column)
      ? createElement("td", "numeric", formatDecimal(formatValue(value)))
      : createElement("td", "", formatCell(value));
    cell.classList.toggle("null", value === null);
    cell.classList.toggle("muted", value === null || column.name === view.rank_column);
    cell.classList.toggle("error", row._error !== undefined);
    decorateCell?.(cell, column);
    return cell;
  });
  return row._error === undefined ? [cells] : [cells, [createErrorCell(`Error: ${row._error}`, columns)]];
}

/** @param {string} message @param {Column[]} columns */
function createErrorCell(message, columns) {
  const cell = createElement("td", "error", formatMessage(message));
  cell.colSpan = columns.length;
  return cell;
}
