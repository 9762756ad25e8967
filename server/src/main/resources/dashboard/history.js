import { describeError, fetchExactJson } from "./api.js";
import { Chart } from "./charts.js";
import { createElement, createTable, updateChildren, updateText } from "./dom.js";
import { formatCount, formatDuration, formatTime } from "./format.js";
import { createRowCells, isMeasure, listColumns } from "./rows.js";

/** @import { ResultWindow, View } from "./api.js" */
/** @import { Key } from "./rows.js" */

const HISTORY_MILLIS = 300_000;
/** A key filter decodes whole windows, so a request for a longer range of a wide view would time out. */
const PAGE_MILLIS = 10_000;
const MAX_OVERDUE_MILLIS = 4000;

/**
 * A top-k view has a key only while it ranks, so this prefers an unranked view with the same key columns.
 * @param {View} view @param {View[]} views
 */
export function findHistoryView(view, views) {
  return [view, ...views].find((candidate) => candidate.rank_column === null && candidate.table === view.table
    && String(candidate.key_columns) === String(view.key_columns)) ?? view;
}

/** The last five minutes of one key in one view: a chart for each aggregate, and the rows. */
export class KeyHistory {
  #key;
  #columns;
  #charts;
  #caption = createElement("p", "caption", "Loading…");
  #body = createElement("div", "scrollable");
  /** @type {Map<number, ResultWindow>} by the window's end */
  #windows = new Map();
  /** The time range that is loaded. */
  #startMillis = 0;
  #endMillis = 0;
  #isLoading = false;
  #isDestroyed = false;

  /** @param {HTMLElement} container @param {View} view @param {Key} key @param {() => void} onClose */
  constructor(container, view, key, onClose) {
    this.view = view;
    this.#key = key;
    this.#columns =
      [{ name: "window_end", type: "STRING" }, ...listColumns(view).filter(({ name }) => !Object.hasOwn(key, name))];
    const title = Object.entries(key).map((entry) => entry.join(" ")).join(", ");
    const heading = createElement("h2", "", title, createElement("span", "muted", ` last five minutes in ${view.name}`));
    const closeButton = createElement("button", "link", "Close");
    closeButton.addEventListener("click", onClose);
    const chartRow = createElement("div", "chart-row");
    container.replaceChildren(createElement("div", "view-header", heading, closeButton), this.#caption, chartRow, this.#body);
    this.#charts = new Map(this.#columns.filter((column) => isMeasure(view, column)).map(({ name }) =>
      [name, new Chart(chartRow, {
        title: name, description: `per ${formatDuration(view.window_ms)} window`, unit: "maximum",
        colorVariable: "--input", minAxisValue: 1, hasBars: true,
      })]));
  }

  destroy() {
    this.#isDestroyed = true;
    this.#charts.forEach((chart) => chart.destroy());
  }

  /** Loads the new windows, and then the missing older ones. @param {number} nowMillis */
  async refresh(nowMillis) {
    if (this.#isLoading) {
      return;
    }
    this.#isLoading = true;
    if (nowMillis - this.#endMillis > HISTORY_MILLIS) {
      this.#startMillis = this.#endMillis = nowMillis - PAGE_MILLIS;
    }
    try {
      let toMillis;
      do {
        toMillis = this.#endMillis + PAGE_MILLIS;
        this.#endMillis = Math.min(toMillis, await this.#loadPage(this.#endMillis));
      } while (this.#endMillis === toMillis && !this.#isDestroyed);
      while (!this.#isDestroyed) {
        this.#render(nowMillis);
        if (this.#startMillis <= nowMillis - HISTORY_MILLIS) {
          break;
        }
        await this.#loadPage(this.#startMillis - PAGE_MILLIS);
        this.#startMillis -= PAGE_MILLIS;
      }
    } catch (error) {
      this.#caption.classList.add("error");
      updateText(this.#caption, `Not current: ${describeError(error)}`);
    }
    this.#isLoading = false;
  }

  /** Returns the time up to which the view is published. @param {number} fromMillis */
  async #loadPage(fromMillis) {
    const query = new URLSearchParams({ from: String(fromMillis), to: String(fromMillis + PAGE_MILLIS) });
    Object.entries(this.#key).forEach(([column, value]) => query.set(`key.${column}`, value));
    /** @type {{windows: ResultWindow[], published_to: string}} */
    const page = await fetchExactJson(`v1/views/${encodeURIComponent(this.view.name)}/windows?${query}`);
    page.windows.forEach((result) => this.#windows.set(Date.parse(result.window_end), result));
    return Date.parse(page.published_to);
  }

  /** @param {number} nowMillis */
  #render(nowMillis) {
    const fromMillis = nowMillis - HISTORY_MILLIS;
    const entries = [...this.#windows].filter(([millis]) => millis > fromMillis).sort(([first], [second]) => first - second);
    this.#windows = new Map(entries);
    this.#charts.forEach((chart, name) => {
      const texts = entries.map(([, { rows }]) => /** @type {string | undefined} */ (rows.find((row) => row[name])?.[name]));
      const points = entries.map(([millis], index) => ({ millis, value: texts[index] ? Number(texts[index]) : null }));
      const maximum = texts.filter(Boolean).sort((first, second) => Number(second) - Number(first))[0];
      chart.render([{ millis: fromMillis, value: null }, ...points], maximum);
    });
    const rows = entries.toReversed()
      .flatMap(([millis, result]) => result.rows.map((row) => ({ ...row, window_end: formatTime(millis) })));
    updateChildren(this.#body, createTable(
      this.#columns.map((column) => createElement("th", isMeasure(this.view, column) ? "numeric" : "", column.name)),
      rows.flatMap((row) => createRowCells(this.view, this.#columns, row)),
    ));
    const isOutdated = nowMillis - this.#endMillis > this.view.window_ms + MAX_OVERDUE_MILLIS;
    this.#caption.classList.toggle("error", isOutdated);
    updateText(this.#caption, `${isOutdated ? "Not current: " : ""}${formatCount(rows.length, "row")}`
      + ` from ${formatTime(entries[0]?.[1].window_start ?? fromMillis)} to ${formatTime(this.#endMillis)}`
      + (this.#startMillis > fromMillis ? " · loading older windows…" : ""));
  }
}
