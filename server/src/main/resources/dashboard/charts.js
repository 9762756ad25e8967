import { createElement } from "./dom.js";
import { formatCompact, formatDecimal, formatTime } from "./format.js";
import uPlot from "./uplot.js";

/** @import { Sample } from "./api.js" */

const CHART_HEIGHT = 150;
const MIN_TIME_SPAN_SECONDS = 60;
const INTEGER_TICK_STEPS = Array.from({ length: 10 }, (_, power) => [1, 2, 5].map((n) => n * 10 ** power)).flat();

/** One figure of the activity history: its current value (or the value under the cursor) and its time series. */
export class ActivityChart {
  #output = createElement("output", "");
  #field;
  #plot;

  /**
   * @param {HTMLElement} parent
   * @param {{field: "input_rate" | "delay_ms" | "worker_count", title: string, description: string, unit: string,
   *   colorVariable: string, minAxisValue: number}} options
   */
  constructor(parent, { field, title, description, unit, colorVariable, minAxisValue }) {
    this.#field = field;
    this.#output.id = field;
    const container = createElement("div", "");
    const heading = createElement("h2", "", title, createElement("span", "muted", description));
    const value = createElement("p", "muted", this.#output, ` ${unit}`);
    parent.append(createElement("article", "card", createElement("div", "chart-header", heading, value), container));

    const color = getColor(colorVariable);
    this.#output.style.color = color;
    const options = createPlotOptions(color, minAxisValue);
    options.hooks = { setCursor: [() => this.#renderValue()] };
    this.#plot = new uPlot(options, [[], []], container);
    new ResizeObserver(() => this.#plot.setSize({ width: container.clientWidth, height: CHART_HEIGHT }))
      .observe(container);
  }

  /** @param {Sample[]} samples */
  render(samples) {
    this.#plot.setData([
      samples.map((sample) => Date.parse(sample.time) / 1000),
      samples.map((sample) => sample[this.#field]),
    ]);
    this.#renderValue();
  }

  #renderValue() {
    const values = this.#plot?.data[1] ?? [];
    const value = values[this.#plot?.cursor.idx ?? values.length - 1];
    this.#output.textContent = typeof value === "number" ? formatDecimal(Math.round(value)) : "–";
  }
}

/** @param {string} variable */
function getColor(variable) {
  return getComputedStyle(document.documentElement).getPropertyValue(variable).trim();
}

/** @param {string} color @param {number} minAxisValue @returns {uPlot.Options} */
function createPlotOptions(color, minAxisValue) {
  const axis = { stroke: getColor("--muted"), font: "11px Inter, system-ui, sans-serif", ticks: { show: false } };
  return {
    width: 300,
    height: CHART_HEIGHT,
    padding: [10, 26, 0, 0],
    legend: { show: false },
    cursor: { y: false, drag: { x: false }, sync: { key: "activity" } },
    scales: {
      x: { range: (_plot, min, max) => [Math.min(min, max - MIN_TIME_SPAN_SECONDS), max] },
      y: { range: (_plot, _min, max) => [0, Math.max(minAxisValue, max * 1.15)] },
    },
    axes: [
      {
        ...axis,
        size: 24,
        space: 100,
        grid: { show: false },
        values: (_plot, seconds) => seconds.map((second) => formatTime(second * 1000)),
      },
      {
        ...axis,
        size: 42,
        space: 28,
        incrs: INTEGER_TICK_STEPS,
        grid: { stroke: getColor("--border"), width: 1 },
        values: (_plot, values) => values.map(formatCompact),
      },
    ],
    series: [{}, { stroke: color, fill: `${color}22`, width: 2, points: { show: false } }],
  };
}
