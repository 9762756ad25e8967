import { describeError, fetchExactJson } from "./api.js";
import { Chart } from "./charts.js";
import { createElement, createTable, fitTable, updateChildren, updateText } from "./dom.js";
import { compareNumbers, describeWindows, formatCell, formatCount, formatTime, formatWindowEnd, getWindowMark } from "./format.js";
import { createKeyFilter, createRowCells, isMeasure, listColumns } from "./rows.js";

/** @import { ResultWindow, View } from "./api.js" */
/** @import { Key } from "./rows.js" */

const HISTORY_MILLIS = 300_000;
/** A key filter decodes whole windows, so a request for a longer range of a wide view would time out. */
const MAX_PAGE_MILLIS = 10_000;
const MIN_PAGE_MILLIS = 1000;
const MAX_PAGE_LOAD_MILLIS = 1000;
const MAX_OVERDUE_MILLIS = 4000;
const PAGE_ROW_DEPTH = 5;

/** The last five minutes of one key in a view's present definition: a chart for each aggregate, and the rows. */
export class KeyHistory {
  #columns;
  #charts;
  #caption = createElement("p", "caption", "Loading…");
  #body = createElement("div", "scrollable");
  /** @type {Map<number, ResultWindow>} by the window's end */
  #windows = new Map();
  /** The time range that is loaded. */
  #startMillis = 0;
  #endMillis = 0;
  #nowMillis = 0;
  #pageMillis = MIN_PAGE_MILLIS;
  #isLoading = false;
  #isDestroyed = false;
  /** While it is set, the figures and the caption stay as they are. */
  isPaused = false;

  /** @param {HTMLElement} container @param {View} view @param {Key} key @param {() => void} onClose */
  constructor(container, view, key, onClose) {
    this.view = view;
    this.key = key;
    this.#columns =
      [{ name: "window_end", type: "STRING" }, ...listColumns(view).filter(({ name }) => !Object.hasOwn(key, name))];
    const title = Object.entries(key).map(([name, text]) => `${name} ${formatCell(text)}`).join(", ");
    const heading = createElement("h2", "", title, createElement("span", "muted", ` last five minutes in ${view.name}`));
    const closeButton = createElement("button", "link", "Close");
    closeButton.addEventListener("click", onClose);
    const pauseButton = createElement("button", "link", "Pause");
    pauseButton.addEventListener("click", () => {
      this.isPaused = !this.isPaused;
      updateText(pauseButton, this.isPaused ? "Resume" : "Pause");
    });
    const header = createElement("div", "view-header", heading, createElement("div", "actions", pauseButton, closeButton));
    this.#body.tabIndex = 0;
    this.#body.ariaLabel = "Rows of the history";
    const chartRow = createElement("div", "chart-row");
    container.replaceChildren(header, this.#caption, chartRow, this.#body);
    this.#charts = new Map(this.#columns.filter((column) => isMeasure(view, column)).map(({ name }) =>
      [name, new Chart(chartRow, {
        title: name, description: `largest value per ${describeWindows(view)}`, unit: "maximum",
        colorVariable: "--input", minAxisValue: 1, hasBars: true,
      })]));
  }

  destroy() {
    this.#isDestroyed = true;
    this.#charts.forEach((chart) => chart.destroy());
  }

  /** Stops loading, and replaces the figures with the reason. @param {string} reason */
  invalidate(reason) {
    this.destroy();
    this.#charts.forEach((chart) => chart.element.remove());
    this.#charts.clear();
    this.#body.replaceChildren();
    this.#renderFailure(reason);
  }

  /** Loads the new windows, and missing older ones until the next call. @param {number} nowMillis by the view's clock */
  async refresh(nowMillis) {
    this.#nowMillis = nowMillis;
    if (this.#isLoading) {
      this.#render();
      return;
    }
    this.#isLoading = true;
    if (Math.abs(nowMillis - this.#endMillis) > HISTORY_MILLIS) {
      this.#startMillis = this.#endMillis = nowMillis - this.view.window_ms - MIN_PAGE_MILLIS;
    }
    try {
      let caughtUpMillis;
      while (!this.#isDestroyed && !this.isPaused) {
        const pageMillis = this.#pageMillis;
        if (caughtUpMillis !== this.#nowMillis) {
          const toMillis = this.#endMillis + pageMillis;
          const publishedMillis = await this.#loadPage(this.#endMillis, toMillis);
          this.#endMillis = Math.min(toMillis, publishedMillis);
          caughtUpMillis = publishedMillis <= toMillis ? this.#nowMillis : undefined;
        } else if (this.#startMillis > this.#nowMillis - HISTORY_MILLIS) {
          await this.#loadPage(this.#startMillis - pageMillis, this.#startMillis);
          this.#startMillis -= pageMillis;
        } else {
          break;
        }
        this.#render();
      }
    } catch (error) {
      if (!this.#isDestroyed) {
        this.#renderFailure(describeError(error));
      }
    }
    this.#isLoading = false;
  }

  /** Returns the time up to which the view is published. @param {number} fromMillis @param {number} toMillis */
  async #loadPage(fromMillis, toMillis) {
    const path = `v1/views/${encodeURIComponent(this.view.name)}/windows?from=${fromMillis}&to=${toMillis}`;
    const startMillis = performance.now();
    /** @type {{windows: ResultWindow[], published_to: string}} */
    const page = await fetchExactJson(`${path}&${createKeyFilter(this.view, this.key)}`, PAGE_ROW_DEPTH).finally(() => {
      this.#pageMillis = performance.now() - startMillis > MAX_PAGE_LOAD_MILLIS
        ? Math.max(MIN_PAGE_MILLIS, Math.floor(this.#pageMillis / 2))
        : Math.min(MAX_PAGE_MILLIS, 2 * this.#pageMillis);
    });
    for (const result of page.windows) {
      // A key filter also keeps the failed rows of the key NULL.
      result.rows = result.rows.filter((row) => Object.entries(this.key).every(([name, text]) => text === null || row[name] !== null));
      this.#windows.set(Date.parse(result.window_end), result);
    }
    return Date.parse(page.published_to);
  }

  /** @param {string} reason */
  #renderFailure(reason) {
    this.#caption.classList.add("error");
    updateText(this.#caption, `Not current: ${reason}`);
  }

  #render() {
    if (this.#isDestroyed || this.isPaused) {
      return;
    }
    const fromMillis = this.#nowMillis - HISTORY_MILLIS;
    const loaded = [...this.#windows].filter(([millis]) => millis > fromMillis).sort(([first], [second]) => first - second);
    this.#windows = new Map(loaded);
    const entries = loaded.filter(([millis]) => millis > Date.parse(this.view.effective_time));
    this.#charts.forEach((chart, name) => {
      const points = entries.map(([millis, result]) => {
        const text = findMaximum(result.rows.map((row) => row[name]));
        return { millis, text, value: text === undefined ? null : Number(text) };
      });
      chart.render([{ millis: fromMillis, value: null }, ...points], findMaximum(points.map((point) => point.text)));
    });
    const rows = entries.toReversed()
      .flatMap(([, result]) => result.rows.map((row) => ({ ...row, window_end: `${formatWindowEnd(result)} ${getWindowMark(result)}`.trim() })));
    updateChildren(this.#body, createTable(
      this.#columns.map((column) => createElement("th", isMeasure(this.view, column) ? "numeric" : "", column.name)),
      rows.flatMap((row) => createRowCells(this.view, this.#columns, row)),
    ));
    fitTable(this.#body);
    const isOutdated = this.#nowMillis - this.#endMillis > this.view.window_ms + MAX_OVERDUE_MILLIS;
    const marks = entries.map(([, result]) => getWindowMark(result)).filter(Boolean);
    this.#caption.classList.toggle("error", isOutdated || marks.length > 0);
    // An overlapping window starts long before the step that it adds.
    const startMillis = entries.length === 0 ? fromMillis : entries[0][0] - this.view.window_ms;
    updateText(this.#caption, `${isOutdated ? "Not current: " : ""}${formatCount(rows.length, "row")}`
      + ` from ${formatTime(startMillis)} to ${formatTime(this.#endMillis)}`
      + [...new Set(marks)].map((mark) => ` · ${formatCount(marks.filter((other) => other === mark).length, `${mark} window`)}`).join("")
      + (entries.length < loaded.length
        ? ` · without the windows before ${formatTime(this.view.effective_time)}, which have an earlier definition` : "")
      + (this.#startMillis > fromMillis ? " · loading older windows…" : ""));
  }
}

/** Returns the text of the largest number among the values. @param {unknown[]} values */
function findMaximum(values) {
  return values.map(String).filter((text) => /^-?\d+(\.\d+)?(e[+-]?\d+)?$/i.test(text)).sort(compareNumbers).at(-1);
}
