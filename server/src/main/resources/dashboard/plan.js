import { createSvgElement } from "./dom.js";
import { formatCompact, formatCount } from "./format.js";

/** @import { Catalog, Status } from "./api.js" */

const STAGE_TOP = 14;
const STAGE_HEIGHT = 78;
const STAGE_WIDTH = 138;
const STAGE_PITCH = 172;
const STAGE_TITLES = ["Log", "Router", "Local executors", "Combiner", "Merge", "Results"];
const ROUTER_INDEX = 1;
const COMBINER_INDEX = 3;
const POOL = { x: 268, y: 122, width: 292, height: 160 };
const POOL_GRID = { x: POOL.x + 12, y: POOL.y + 52, width: POOL.width - 24, height: POOL.height - 62 };
const MAX_DRAWN_WORKERS = 2000;
const MAX_WORKER_PITCH = 24;

/** The dataflow: a fixed row of stages on the nodes, and the worker pool that a burst plan adds. */
export class PlanDiagram {
  #svg;
  #stageDetails;
  #poolTitle = createSvgElement("text", { class: "title", x: POOL.x + POOL.width / 2, y: POOL.y + 24 });
  #workers = createSvgElement("g", {});

  /** @param {Element} svg */
  constructor(svg) {
    this.#svg = svg;
    this.#stageDetails = STAGE_TITLES.map((title, index) => appendStage(svg, title, index));
    const edgeY = POOL.y + POOL.height / 2;
    const stageBottom = STAGE_TOP + STAGE_HEIGHT;
    const routerX = getStageCenter(ROUTER_INDEX) - 20;
    const combinerX = getStageCenter(COMBINER_INDEX) + 20;
    svg.append(createSvgElement(
      "g",
      { class: "offload" },
      createSvgElement("path", { d: `M${routerX} ${stageBottom} V${edgeY - 30} q0 30 30 30 H${POOL.x}` }),
      createSvgElement("path", {
        d: `M${POOL.x + POOL.width} ${edgeY} H${combinerX - 30} q30 0 30 -30 V${stageBottom}`,
      }),
      createSvgElement("rect", { ...POOL, rx: 10 }),
      createSvgElement("text", { x: routerX - 52, y: edgeY - 44 }, "tasks of"),
      createSvgElement("text", { x: routerX - 52, y: edgeY - 28 }, "raw batches"),
      createSvgElement("text", { x: combinerX + 50, y: edgeY - 44 }, "partial"),
      createSvgElement("text", { x: combinerX + 50, y: edgeY - 28 }, "aggregates"),
      createSvgElement("text", { x: POOL.x + POOL.width / 2, y: POOL.y + 42 }, "scan · filter · partial aggregate"),
      this.#poolTitle,
      this.#workers,
    ));
  }

  /** @param {Status} status @param {Catalog} catalog @param {number} inputRate */
  render(status, catalog, inputRate) {
    const liveNodes = status.nodes.filter((node) => node.state !== "down");
    const backlogMillis = Math.max(0, ...liveNodes.map((node) => node.backlog_ms));
    const details = [
      [formatCount(catalog.tables.length, "table"), `${formatCompact(inputRate)} events/s`],
      [`on ${formatCount(liveNodes.length, "node")}`, `backlog ${backlogMillis} ms`],
      ["scan · filter", "partial aggregate"],
      ["accepts each record", "exactly once"],
      [formatCount(status.key_group_count, "key group"), "totals · top-k"],
      [formatCount(catalog.views.length, "view"), "Kafka · HTTP"],
    ];
    this.#stageDetails.forEach((lines, stageIndex) =>
      lines.forEach((line, lineIndex) => (line.textContent = details[stageIndex][lineIndex])));
    this.#svg.classList.toggle("burst", status.plan === "burst");
    this.#svg.classList.toggle("active", inputRate > 0);
    this.#poolTitle.textContent =
      status.worker_count === 0 ? "No workers" : formatCount(status.worker_count, "short-lived worker");
    this.#renderWorkers(Math.min(status.worker_count, MAX_DRAWN_WORKERS));
  }

  /** Draws one circle per worker, as large as the pool allows. @param {number} count */
  #renderWorkers(count) {
    while (this.#workers.children.length > count) {
      this.#workers.lastElementChild?.remove();
    }
    while (this.#workers.children.length < count) {
      this.#workers.append(createSvgElement("circle", {}));
    }
    let pitch = MAX_WORKER_PITCH;
    while (Math.floor(POOL_GRID.width / pitch) * Math.floor(POOL_GRID.height / pitch) < count) {
      pitch *= 0.9;
    }
    const columnCount = Math.min(count, Math.floor(POOL_GRID.width / pitch));
    const left = POOL_GRID.x + (POOL_GRID.width - columnCount * pitch) / 2;
    const top = POOL_GRID.y + (POOL_GRID.height - Math.ceil(count / columnCount) * pitch) / 2;
    [...this.#workers.children].forEach((circle, index) => {
      circle.setAttribute("cx", String(left + ((index % columnCount) + 0.5) * pitch));
      circle.setAttribute("cy", String(top + (Math.floor(index / columnCount) + 0.5) * pitch));
      circle.setAttribute("r", String(pitch * 0.34));
    });
  }
}

/** @param {number} index */
function getStageCenter(index) {
  return 1 + index * STAGE_PITCH + STAGE_WIDTH / 2;
}

/** Returns the stage's two detail lines. @param {Element} svg @param {string} title @param {number} index */
function appendStage(svg, title, index) {
  const x = getStageCenter(index);
  const left = x - STAGE_WIDTH / 2;
  if (index > 0) {
    const gap = STAGE_PITCH - STAGE_WIDTH;
    svg.append(createSvgElement("path", { d: `M${left - gap} ${STAGE_TOP + STAGE_HEIGHT / 2} h${gap}` }));
  }
  const lines = [46, 63].map((offset) => createSvgElement("text", { x, y: STAGE_TOP + offset }));
  svg.append(
    createSvgElement("rect", { x: left, y: STAGE_TOP, width: STAGE_WIDTH, height: STAGE_HEIGHT, rx: 10 }),
    createSvgElement("text", { class: "title", x, y: STAGE_TOP + 25 }, title),
    ...lines,
  );
  return lines;
}
