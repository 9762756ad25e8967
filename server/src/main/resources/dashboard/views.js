import { describeError, fetchExactJson } from "./api.js";
import { arrangeChildren, createElement, createPlaceholder, createTable, fitTable, updateChildren, updateText } from "./dom.js";
import { formatCount, formatWindowEnd, formatWindowLength, getWindowMark, parseCell } from "./format.js";
import { createKeyFilter, createRowCells, getKey, hasEarlierColumns, isMeasure, isSortable, isStringColumn, listColumns } from "./rows.js";

/** @import { Key, KeyListener } from "./rows.js" */
/** @import { Column, ResultWindow, Row, View } from "./api.js" */

const ROW_LIMIT = 10;
const MAX_OVERDUE_MILLIS = 3000;

/** One card per view of the catalog; cards keep their sort order and key filter while their view exists. */
export class ViewGrid {
  #container;
  #onSelectKey;
  /** @type {Map<string, ViewCard>} by definition, so that a redefined view gets a new card */
  #cards = new Map();

  /** @param {HTMLElement} container @param {KeyListener} onSelectKey */
  constructor(container, onSelectKey) {
    this.#onSelectKey = onSelectKey;
    this.#container = container;
  }

  /** @param {View[]} views @param {(view: View) => number} getClockMillis */
  refresh(views, getClockMillis) {
    const previousCards = this.#cards;
    this.#cards = new Map(views.map((view) =>
      [JSON.stringify(view), previousCards.get(JSON.stringify(view)) ?? new ViewCard(view, this.#onSelectKey)]));
    const cards = [...this.#cards.values()];
    arrangeChildren(this.#container, cards.length > 0
      ? cards.map((card) => card.element) : [createPlaceholder("No views are defined. Create one with spillway sql.")]);
    cards.forEach((card, index) => card.poll(getClockMillis(views[index])));
  }
}

/** The first rows of a view's latest window: by rank for a top-k view, otherwise by its first aggregate. */
class ViewCard {
  #view;
  #columns;
  #barColumn;
  #orderColumn;
  #requestCount = 0;
  #isLoading = false;
  #windowEndMillis = Infinity;
  #windowMark = "";
  #badge = createElement("span", "badge warning");
  #keyInput = createElement("input", "");
  #caption = createElement("p", "caption");
  #body = createElement("div", "scrollable");

  /** @param {View} view @param {KeyListener} onSelectKey */
  constructor(view, onSelectKey) {
    this.#view = view;
    this.#columns = listColumns(view);
    this.#barColumn = this.#columns.find((column) => isMeasure(view, column))?.name;
    // A top-k without a rank column is stored in the order of its ranks.
    this.#orderColumn = view.rank_column ?? (view.ranked ? undefined : this.#barColumn);

    const heading = createElement("h2", "", view.name);
    heading.title = view.sql;
    this.#keyInput.hidden = view.key_columns.length === 0;
    this.#keyInput.placeholder = this.#keyInput.ariaLabel = `Find ${view.key_columns[0]}`;
    this.#keyInput.title = 'Type a key as the table shows it: NULL is the missing value, and "NULL" the string';
    this.#keyInput.addEventListener("input", () => void this.#refresh());
    this.#keyInput.addEventListener("keydown", (event) => {
      const key = this.#getSearchKey();
      if (event.key === "Enter" && view.key_columns.length === 1 && key !== undefined) {
        onSelectKey(view, key);
      }
    });
    this.#addClickListener(onSelectKey);
    const header = createElement("div", "view-header", heading, this.#badge, this.#keyInput);
    this.element = createElement("article", "card", header, this.#caption, this.#body);
    this.element.dataset.view = view.name;
  }

  /** @param {number} nowMillis */
  poll(nowMillis) {
    const isOutdated = nowMillis - this.#windowEndMillis > this.#view.window_ms + MAX_OVERDUE_MILLIS;
    this.#body.classList.toggle("stale", isOutdated);
    this.#renderBadge();
    fitTable(this.#body);
    if (!this.#isLoading) {
      void this.#refresh();
    }
  }

  #renderBadge() {
    const label = this.#body.classList.contains("stale") ? "not current" : this.#windowMark;
    updateText(this.#badge, this.#hasSelection() ? "paused" : label);
  }

  /** Spaces are part of a string key. @returns {Key | undefined} the first key column, unless the box is empty */
  #getSearchKey() {
    const [name] = this.#view.key_columns;
    const text = isStringColumn(this.#view, name) ? this.#keyInput.value : this.#keyInput.value.trim();
    return text === "" ? undefined : { [name]: parseCell(text) };
  }

  #hasSelection() {
    const selection = getSelection();
    return selection !== null && !selection.isCollapsed && this.#body.contains(selection.anchorNode);
  }

  /** @param {KeyListener} onSelectKey */
  #addClickListener(onSelectKey) {
    const getData = (/** @type {Event} */ event) => ({ .../** @type {HTMLElement} */ (event.target).dataset });
    /** @type {Record<string, string | undefined>} A new window can change a row between the press and the release. */
    let pressedData = {};
    this.#body.addEventListener("pointerdown", (event) => (pressedData = getData(event)));
    this.#body.addEventListener("click", (event) => {
      const data = event.detail > 0 ? pressedData : getData(event);
      const column = this.#columns.find(({ name }) => name === data.column);
      if (data.key !== undefined) {
        onSelectKey(this.#view, JSON.parse(data.key));
      } else if (column !== undefined) {
        this.#orderColumn = column.name;
        this.#barColumn = isMeasure(this.#view, column) ? column.name : this.#barColumn;
        getSelection()?.removeAllRanges();
        void this.#refresh();
      }
    });
  }

  async #refresh() {
    const requestNumber = ++this.#requestCount;
    this.#isLoading = true;
    /** @type {ResultWindow | string} */
    const result = await fetchExactJson(this.#buildPath()).catch(describeError);
    if (requestNumber !== this.#requestCount) {
      return;
    }
    this.#isLoading = false;
    if (typeof result === "string") {
      updateText(this.#caption, "");
      this.#windowMark = "";
      updateChildren(this.#body, createPlaceholder(result));
    } else if (!this.#hasSelection()) {
      this.#windowEndMillis = Date.parse(result.window_end);
      const isEarlier = this.#windowEndMillis <= Date.parse(this.#view.effective_time);
      this.#windowMark = getWindowMark(result) || (isEarlier ? "earlier definition" : "");
      this.#renderBadge();
      updateText(this.#caption, describeWindow(this.#view, result));
      this.#renderRows(result.rows, explainNoRows(this.#view, result));
      fitTable(this.#body);
    }
  }

  /**
   * The focus follows its key, so that Enter cannot open the key that takes over its position.
   * @param {Row[]} rows @param {string} emptyText
   */
  #renderRows(rows, emptyText) {
    if (rows.some((row) => hasEarlierColumns(this.#view, row))) {
      updateChildren(this.#body, createPlaceholder("This window has the view's previous columns."));
      return;
    }
    const listKeyButtons = () => [...this.#body.querySelectorAll("button")].filter((button) => button.dataset.key);
    const focused = listKeyButtons().find((button) => button === document.activeElement);
    const focusedKey = focused?.dataset.key;
    updateChildren(this.#body, this.#createTable(rows), ...(rows.length > 0 ? [] : [createPlaceholder(emptyText)]));
    if (focused?.dataset.key !== focusedKey) {
      focused?.blur();
      listKeyButtons().find((button) => button.dataset.key === focusedKey)?.focus({ preventScroll: true });
    }
  }

  #buildPath() {
    const query = createKeyFilter(this.#view, this.#getSearchKey() ?? {});
    query.set("limit", String(ROW_LIMIT));
    if (this.#orderColumn !== undefined) {
      query.set("order_by", this.#isAscending() ? this.#orderColumn : `-${this.#orderColumn}`);
    }
    return `v1/views/${encodeURIComponent(this.#view.name)}/windows/latest?${query}`;
  }

  #isAscending() {
    return this.#orderColumn === this.#view.rank_column;
  }

  /** @param {Row[]} rows */
  #createTable(rows) {
    const barColumn = this.#barColumn;
    const maxValue = barColumn === undefined ? 0 : Math.max(...rows.map((row) => Number(row[barColumn])));
    return createTable(
      this.#columns.map((column) => this.#createHeaderCell(column)),
      rows.flatMap((row) =>
        createRowCells(this.#view, this.#columns, row, (cell, column) => this.#decorateCell(cell, column, row, maxValue))),
    );
  }

  /** @param {Column} column */
  #createHeaderCell(column) {
    if (!isSortable(column)) {
      return createElement("th", "", column.name);
    }
    const isRank = column.name === this.#view.rank_column;
    const button = createElement("button", "", isRank ? "#" : column.name);
    button.dataset.column = column.name;
    const cell = createElement("th", isMeasure(this.#view, column) ? "numeric" : "", button);
    if (column.name === this.#orderColumn) {
      cell.ariaSort = this.#isAscending() ? "ascending" : "descending";
    }
    return cell;
  }

  /** @param {HTMLElement} cell @param {Column} column @param {Row} row @param {number} maxValue */
  #decorateCell(cell, column, row, maxValue) {
    if (this.#view.key_columns.includes(column.name)) {
      const button = createElement("button", "link", ...cell.childNodes);
      button.title = "Show the last five minutes";
      button.dataset.key = JSON.stringify(getKey(this.#view, row));
      cell.append(button);
    } else if (column.name === this.#barColumn && maxValue > 0) {
      cell.classList.add("bar");
      cell.style.setProperty("--fraction", `${(100 * Math.max(0, Number(row[column.name]))) / maxValue}%`);
    }
  }
}

/** @param {View} view @param {ResultWindow} result */
function describeWindow(view, result) {
  const extent = view.window_kind === "unbounded"
    ? `Only the rows that changed in the ${formatWindowLength(view.window_ms)}`
    : `${formatWindowLength(Date.parse(result.window_end) - Date.parse(result.window_start))} window`;
  const shownCount = result.rows.length < Number(result.row_count) ? `${result.rows.length} of ` : "";
  return `${extent} ending ${formatWindowEnd(result)} · ${shownCount}${formatCount(result.row_count, "row")}`
    + (result.incomplete ? " · can lack events that a restore has lost" : "");
}

/** @param {View} view @param {ResultWindow} result */
function explainNoRows(view, result) {
  if (result.skipped) {
    return "This window was skipped, so its rows are unknown.";
  }
  return view.window_kind === "unbounded" ? "No row changed. The earlier rows still hold." : "No rows in this window.";
}
