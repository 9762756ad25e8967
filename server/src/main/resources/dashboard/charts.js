import { createElement, updateText } from "./dom.js";
import { formatCompact, formatDecimal, formatTime, formatTimeOfDay } from "./format.js";
import uPlot from "./uplot.js";

/** @import { Sample } from "./api.js" */
/** @typedef {{millis: number, value: number | null, text?: string}} Point text is the exact value */

const CHART_HEIGHT = 130;
const MAX_SAMPLE_INTERVAL_MILLIS = 2500;
const MIN_TIME_SPAN_SECONDS = 60;
const ACTIVITY_MILLIS = 300_000;
/** Larger values are plotted in units of a power of ten, since uPlot finds no ticks beyond 17 digits. */
const MAX_PLOTTED_POWER = 8;
const INTEGER_TICK_STEPS = Array.from({ length: 10 }, (_, power) => [1, 2, 5].map((n) => n * 10 ** power)).flat();

/**
 * Keeps the samples that the page has from before the node's own, which a restart of the node discards.
 * @param {Sample[]} previous @param {Sample[]} latest @param {number} nowMillis
 */
export function mergeSamples(previous, latest, nowMillis) {
  const endMillis = latest.length === 0 ? nowMillis : Date.parse(latest[0].time);
  const isKept = (/** @type {number} */ millis) => millis > nowMillis - ACTIVITY_MILLIS && millis < endMillis;
  return [...previous.filter((sample) => isKept(Date.parse(sample.time))), ...latest];
}

/**
 * Returns one field of the samples, with null wherever the node took none, up to nowMillis.
 * @param {Sample[]} samples @param {"input_rate" | "delay_ms" | "worker_count"} field @param {number} nowMillis
 * @returns {Point[]}
 */
export function selectPoints(samples, field, nowMillis) {
  const times = [...samples.map((sample) => Date.parse(sample.time)), nowMillis];
  return samples.flatMap((sample, index) => {
    const point = { millis: times[index], value: sample[field] };
    const hasGap = times[index + 1] - point.millis > MAX_SAMPLE_INTERVAL_MILLIS;
    return hasGap ? [point, { millis: times[index + 1] - 1, value: null }] : [point];
  });
}

/** A time series under a headline figure. The value under the cursor appears in the caption, with its time. */
export class Chart {
  output = createElement("output", "", "–");
  #caption = createElement("p", "caption");
  #description;
  #plot;
  /** @type {Point[]} */
  #points = [];
  #axisUnit = 1;

  /**
   * @param {HTMLElement} parent
   * @param {{title: string, description: string, unit: string, colorVariable: string, minAxisValue: number,
   *   hasBars?: boolean}} options
   */
  constructor(parent, { title, description, unit, colorVariable, minAxisValue, hasBars }) {
    this.#description = description;
    this.output.ariaLive = "off";
    const container = createElement("div", "");
    const value = createElement("p", "muted", this.output, ` ${unit}`);
    const header = createElement("div", "chart-header", createElement("h2", "", title), value);
    this.element = createElement("article", "card", header, this.#caption, container);
    parent.append(this.element);

    const color = getColor(colorVariable);
    this.element.style.setProperty("--series", color);
    const options = createPlotOptions(color, minAxisValue, (value) => formatCompact(value * this.#axisUnit));
    options.hooks = { setCursor: [() => this.#renderCaption()] };
    if (hasBars) {
      Object.assign(options.series[1], { paths: uPlot.paths.bars?.({ size: [0.9, 24, 2] }), fill: color, width: 0 });
    }
    this.#plot = new uPlot(options, [[], []], container);
    this.resizeObserver =
      new ResizeObserver(() => this.#plot.setSize({ width: container.clientWidth, height: CHART_HEIGHT }));
    this.resizeObserver.observe(container);
  }

  /** @param {Point[]} points @param {string | number | null | undefined} headline */
  render(points, headline) {
    this.#points = points;
    const magnitude = Math.max(1, ...points.map((point) => Math.abs(point.value ?? 0)));
    this.#axisUnit = 10 ** Math.max(0, Math.floor(Math.log10(magnitude)) - MAX_PLOTTED_POWER);
    this.#plot.setData([
      points.map((point) => point.millis / 1000),
      points.map(({ value }) => (value === null ? null : value / this.#axisUnit)),
    ]);
    this.element.dataset.gapCount = String(points.filter((point) => point.value === null).length);
    updateText(this.output, formatDecimal(headline ?? "–"));
    this.#renderCaption();
  }

  destroy() {
    this.resizeObserver.disconnect();
    this.#plot.destroy();
  }

  #renderCaption() {
    const point = this.#points[this.#plot?.cursor.idx ?? -1];
    updateText(this.#caption, point === undefined
      ? this.#description
      : `at ${formatTime(point.millis)}: ${formatDecimal(point.text ?? point.value ?? "no data")}`);
  }
}

/** @param {string} variable */
function getColor(variable) {
  return getComputedStyle(document.documentElement).getPropertyValue(variable).trim();
}

/** @param {string} color @param {number} minAxisValue @param {(value: number) => string} formatTick @returns {uPlot.Options} */
function createPlotOptions(color, minAxisValue, formatTick) {
  const axis = { stroke: getColor("--muted"), font: "11px Inter, system-ui, sans-serif", ticks: { show: false } };
  return {
    width: 300,
    height: CHART_HEIGHT,
    padding: [10, 26, 0, 0],
    legend: { show: false },
    cursor: { y: false, drag: { x: false }, sync: { key: "activity" } },
    scales: {
      x: { range: (_plot, min, max) => [Math.min(min, max - MIN_TIME_SPAN_SECONDS), max] },
      y: { range: (_plot, min, max) => [Math.min(0, min * 1.15), Math.max(minAxisValue, max * 1.15)] },
    },
    axes: [
      {
        ...axis,
        size: 24,
        space: 58,
        grid: { show: false },
        values: (_plot, seconds) => seconds.map((second) => formatTimeOfDay(second * 1000)),
      },
      {
        ...axis,
        size: 48,
        space: 28,
        incrs: INTEGER_TICK_STEPS,
        grid: { stroke: getColor("--border"), width: 1 },
        values: (_plot, values) => values.map(formatTick),
      },
    ],
    series: [{}, { stroke: color, fill: `${color}22`, width: 2, points: { show: false } }],
  };
}
