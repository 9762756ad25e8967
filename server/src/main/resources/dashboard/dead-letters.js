import { createElement, createPlaceholder, createTable } from "./dom.js";
import { formatTime, formatValue } from "./format.js";

/** @import { Row } from "./api.js" */

const TITLES = ["Arrived", "Source", "Offset", "Reason", "Payload"];
const MAX_TEXT_LENGTH = 1000;

/** @param {HTMLElement} container @param {Row[]} deadLetters */
export function renderDeadLetters(container, deadLetters) {
  const content = deadLetters.length === 0
    ? createPlaceholder("None within retention.")
    : createTable(TITLES.map((title) => createElement("th", "", title)), deadLetters.toReversed().map(createCells));
  // An unchanged table stays in the document, so that text can be selected and copied.
  if (container.firstChild?.isEqualNode(content) !== true) {
    container.replaceChildren(content);
  }
}

/** @param {Row} deadLetter */
function createCells(deadLetter) {
  return [
    createElement("td", "muted", formatTime(String(deadLetter.arrival_time))),
    createElement("td", "", formatValue(deadLetter.view ?? deadLetter.table)),
    createElement("td", "muted", `${deadLetter.partition}:${deadLetter.offset}`),
    createTruncatedCell("", deadLetter.reason),
    createTruncatedCell("code", deadLetter.payload),
  ];
}

/** @param {string} className @param {unknown} value */
function createTruncatedCell(className, value) {
  const text = formatValue(value).slice(0, MAX_TEXT_LENGTH);
  const cell = createElement("td", className, text);
  cell.title = text;
  return cell;
}
