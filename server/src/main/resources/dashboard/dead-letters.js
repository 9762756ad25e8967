import { describeError, fetchExactJson } from "./api.js";
import { createElement, createPlaceholder, updateChildren, updateText } from "./dom.js";
import { formatCount, formatMessage, formatTime, formatValue } from "./format.js";

/** @import { Row } from "./api.js" */

const PATH = "v1/dead-letters?limit=20&max_payload_length=4096";

/** The newest dead letters. They are loaded only when their count changes, and not while one is expanded. */
export class DeadLetterList {
  #container;
  #caption;
  #loadedCount = -1;
  #isLoading = false;

  /** @param {HTMLElement} container @param {HTMLElement} caption */
  constructor(container, caption) {
    this.#container = container;
    this.#caption = caption;
  }

  /** @param {number} totalCount */
  async refresh(totalCount) {
    updateText(this.#caption, `${formatCount(totalCount, "record")} in total${this.#isExpanded() ? " · paused while one is expanded" : ""}`);
    if (this.#isLoading || this.#isExpanded() || totalCount === this.#loadedCount) {
      return;
    }
    this.#isLoading = true;
    /** @type {{rows: Row[]} | string} */
    const result = await fetchExactJson(PATH).catch(describeError);
    this.#isLoading = false;
    if (typeof result === "string") {
      updateChildren(this.#container, createPlaceholder(result));
    } else if (!this.#isExpanded()) {
      this.#loadedCount = totalCount;
      const entries = result.rows.toReversed().map(createEntry);
      updateChildren(this.#container, ...(entries.length > 0 ? entries : [createPlaceholder("None within retention.")]));
    }
  }

  #isExpanded() {
    return this.#container.querySelector("[open]") !== null;
  }
}

/** @param {Row} row */
function createEntry(row) {
  const summary = createElement("summary", "",
    createElement("span", "muted", formatTime(String(row.arrival_time))),
    createElement("span", "muted", formatValue(row.view ?? row.table)),
    formatMessage(row.reason));
  const caption = `Table ${row.table}, partition ${row.partition}, offset ${row.offset}`
    + ` · ${row.payload_truncated ? "the start of " : ""}${formatCount(String(row.payload_length), "byte")}`
    + (row.payload_encoding === "base64" ? " · shown in base64, since it is not UTF-8" : "")
    + (row.payload_encoding === "record-batch" ? " · shown as its compressed Kafka batch, in base64" : "");
  return createElement("details", "", summary,
    createElement("p", "code", formatValue(row.payload)), createElement("p", "caption", caption));
}
