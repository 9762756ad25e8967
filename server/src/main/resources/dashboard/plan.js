import { createElement, updateChildren } from "./dom.js";
import { formatCompact, formatCount, formatDuration } from "./format.js";

/** @import { Catalog, Status } from "./api.js" */

const MAX_DRAWN_WORKERS = 2000;
const MAX_WORKER_PIXELS = 16;
const TOTAL_WORKER_AREA_PIXELS = 10_000;

/**
 * Draws the dataflow: the stages on the nodes, and the worker pool that a burst plan adds.
 * @param {HTMLElement} container @param {Status} status @param {Catalog} catalog @param {number | null} inputRate
 */
export function renderPlan(container, status, catalog, inputRate) {
  const liveNodes = status.nodes.filter((node) => node.state !== "down");
  const backlogMillis = Math.max(0, ...liveNodes.map((node) => node.backlog_ms));
  const stages = [
    ["Log", formatCount(catalog.tables.length, "table"), `${inputRate === null ? "–" : formatCompact(inputRate)} events/s`],
    ["Router", `on ${formatCount(liveNodes.length, "node")}`, `backlog ${formatDuration(backlogMillis)}`],
    ["Executors", "scan · filter", "partial aggregate"],
    ["Combiner", "each record", "exactly once"],
    ["Merge", formatCount(status.key_group_count, "key group"), "totals · top-k"],
    ["Results", formatCount(catalog.views.length, "view"), "Kafka · HTTP"],
  ];
  const poolTitle = status.worker_count === 0 ? "No workers" : formatCount(status.worker_count, "short-lived worker");
  const pool = createStage("pool", [poolTitle, "scan · filter · partial aggregate"]);
  pool.append(createWorkers(Math.min(status.worker_count, MAX_DRAWN_WORKERS)));
  container.classList.toggle("burst", status.plan === "burst");
  updateChildren(container, ...stages.map((lines) => createStage("stage", lines)), pool);
}

/** @param {string} className @param {string[]} lines */
function createStage(className, [title, ...details]) {
  return createElement("li", className, createElement("strong", "", title),
    ...details.map((detail) => createElement("span", "", detail)));
}

/** @param {number} count */
function createWorkers(count) {
  const workers = createElement("div", "workers", ...Array.from({ length: count }, () => createElement("i", "worker")));
  workers.style.setProperty("--size", `${Math.min(MAX_WORKER_PIXELS, Math.sqrt(TOTAL_WORKER_AREA_PIXELS / count))}px`);
  return workers;
}
