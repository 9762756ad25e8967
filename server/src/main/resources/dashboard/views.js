import { ApiError, fetchExactJson } from "./api.js";
import { createElement, createPlaceholder, createTable } from "./dom.js";
import { formatCount, formatDecimal, formatTime, formatValue } from "./format.js";

/** @import { Column, ResultWindow, Row, View } from "./api.js" */

const ROW_LIMIT = 10;
const NUMERIC_TYPE = /^(INT|BIGINT|DOUBLE|DECIMAL)/;
const WINDOW_COLUMNS = ["window_start", "window_end", "window_time"];

/** One card per view of the catalog; cards keep their sort order and key filter while their view exists. */
export class ViewGrid {
  #container;
  /** @type {Map<string, ViewCard>} by SQL text, so that a redefined view gets a new card */
  #cards = new Map();

  /** @param {HTMLElement} container */
  constructor(container) {
    this.#container = container;
  }

  /** @param {View[]} views */
  async refresh(views) {
    const previousCards = this.#cards;
    this.#cards = new Map(views.map((view) => [view.sql, previousCards.get(view.sql) ?? new ViewCard(view)]));
    const cards = [...this.#cards.values()];
    if (cards.length === 0) {
      this.#container.replaceChildren(createPlaceholder("No views are defined. Create one with spillway sql."));
    } else if (cards.length !== previousCards.size || cards.some((card) => !card.element.isConnected)) {
      this.#container.replaceChildren(...cards.map((card) => card.element));
    }
    await Promise.all(cards.map((card) => card.refresh()));
  }
}

/** The first rows of a view's latest window: by rank for a top-k view, otherwise by its first aggregate. */
class ViewCard {
  #view;
  #columns;
  #barColumn;
  #orderColumn;
  #requestCount = 0;
  #keyInput = createElement("input", "");
  #caption = createElement("p", "view-caption");
  #body = createElement("div", "scrollable");

  /** @param {View} view */
  constructor(view) {
    this.#view = view;
    const columns = view.columns.filter((column) => !WINDOW_COLUMNS.includes(column.name));
    const isRank = (/** @type {Column} */ column) => column.name === view.rank_column;
    this.#columns = [...columns.filter(isRank), ...columns.filter((column) => !isRank(column))];
    this.#barColumn = columns.find((column) => this.#isMeasure(column))?.name;
    this.#orderColumn = view.rank_column ?? this.#barColumn;

    const heading = createElement("h2", "", view.name);
    heading.title = view.sql;
    this.#keyInput.hidden = view.key_columns.length === 0;
    this.#keyInput.placeholder = this.#keyInput.ariaLabel = `Find ${view.key_columns[0]}`;
    this.#keyInput.addEventListener("input", () => void this.refresh());
    const header = createElement("div", "view-header", heading, this.#keyInput);
    this.element = createElement("article", "card", header, this.#caption, this.#body);
    this.element.dataset.view = view.name;
  }

  async refresh() {
    const requestNumber = ++this.#requestCount;
    let content;
    try {
      /** @type {ResultWindow} */
      const resultWindow = await fetchExactJson(this.#buildPath());
      this.#caption.textContent = `${this.#view.window_ms / 1000} s window ending ${formatTime(resultWindow.window_end)}`
        + ` · ${formatCount(resultWindow.row_count, "row")}`;
      content = resultWindow.rows.length > 0
        ? this.#createTable(resultWindow.rows)
        : createPlaceholder("No rows in this window.");
    } catch (error) {
      content = createPlaceholder(error instanceof ApiError ? error.message : "The node does not respond.");
    }
    if (requestNumber === this.#requestCount) {
      this.#body.replaceChildren(content);
    }
  }

  #buildPath() {
    const query = new URLSearchParams({ limit: String(ROW_LIMIT) });
    if (this.#orderColumn !== undefined) {
      query.set("order_by", this.#isAscending() ? this.#orderColumn : `-${this.#orderColumn}`);
    }
    const key = this.#keyInput.value.trim();
    if (key !== "") {
      query.set(`key.${this.#view.key_columns[0]}`, key);
    }
    return `v1/views/${encodeURIComponent(this.#view.name)}/windows/latest?${query}`;
  }

  #isAscending() {
    return this.#orderColumn === this.#view.rank_column;
  }

  /** @param {Column} column */
  #isMeasure(column) {
    return NUMERIC_TYPE.test(column.type)
      && !this.#view.key_columns.includes(column.name)
      && column.name !== this.#view.rank_column;
  }

  /** @param {Row[]} rows */
  #createTable(rows) {
    const barColumn = this.#barColumn;
    const maxValue = barColumn === undefined ? 0 : Math.max(...rows.map((row) => Number(row[barColumn])));
    return createTable(
      this.#columns.map((column) => this.#createHeaderCell(column)),
      rows.map((row) => this.#columns.map((column) => this.#createCell(column, row[column.name], maxValue))),
    );
  }

  /** @param {Column} column */
  #createHeaderCell(column) {
    const isRank = column.name === this.#view.rank_column;
    const button = createElement("button", "", isRank ? "#" : column.name);
    button.addEventListener("click", () => {
      this.#orderColumn = column.name;
      this.#barColumn = this.#isMeasure(column) ? column.name : this.#barColumn;
      void this.refresh();
    });
    const cell = createElement("th", this.#isMeasure(column) ? "numeric" : "", button);
    if (column.name === this.#orderColumn) {
      cell.ariaSort = this.#isAscending() ? "ascending" : "descending";
    }
    return cell;
  }

  /** @param {Column} column @param {unknown} value @param {number} maxValue */
  #createCell(column, value, maxValue) {
    const text = formatValue(value);
    const isMuted = value === null || column.name === this.#view.rank_column;
    const cell = createElement("td", isMuted ? "muted" : "", this.#isMeasure(column) ? formatDecimal(text) : text);
    cell.classList.toggle("numeric", this.#isMeasure(column));
    if (column.name === this.#barColumn && maxValue > 0) {
      cell.classList.add("bar");
      cell.style.setProperty("--fraction", `${(100 * Math.max(0, Number(value))) / maxValue}%`);
    }
    return cell;
  }
}
