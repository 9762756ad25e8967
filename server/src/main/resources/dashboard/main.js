import { ApiError, fetchExactJson, fetchJson, storeToken } from "./api.js";
import { ActivityChart } from "./charts.js";
import { renderDeadLetters } from "./dead-letters.js";
import { getElement } from "./dom.js";
import { formatCount } from "./format.js";
import { renderNodes } from "./nodes.js";
import { PlanDiagram } from "./plan.js";
import { ViewGrid } from "./views.js";

/** @import { Catalog, Row, Sample, Status } from "./api.js" */

const POLL_INTERVAL_MILLIS = 1000;

const charts = [
  new ActivityChart(getElement("charts"), {
    field: "input_rate", title: "Input rate", description: "acknowledged", unit: "events/s",
    colorVariable: "--input", minAxisValue: 10,
  }),
  new ActivityChart(getElement("charts"), {
    field: "worker_count", title: "Workers", description: "short-lived", unit: "running",
    colorVariable: "--burst", minAxisValue: 4,
  }),
  new ActivityChart(getElement("charts"), {
    field: "delay_ms", title: "Result delay", description: "window end to commit, slowest view", unit: "ms",
    colorVariable: "--healthy", minAxisValue: 200,
  }),
];
const planDiagram = new PlanDiagram(getElement("plan"));
const viewGrid = new ViewGrid(getElement("views"));

/** @param {Status} status */
function renderHeader(status) {
  const badge = getElement("plan-badge");
  badge.hidden = false;
  badge.className = `badge ${status.plan}`;
  badge.textContent = `${status.plan} plan`;
  const liveCount = status.nodes.filter((node) => node.state !== "down").length;
  getElement("cluster-summary").textContent =
    `${liveCount} of ${formatCount(status.nodes.length, "node")} live · served by node ${status.node}`;
  getElement("plan-caption").textContent = `epoch ${status.plan_epoch} · `
    + (status.plan === "burst" ? "partial aggregation is split across workers" : "everything runs on the nodes");
}

async function refreshPage() {
  /** @type {[Status, Catalog, {samples: Sample[]}]} */
  const [status, catalog, { samples }] =
    await Promise.all([fetchJson("v1/status"), fetchJson("v1/catalog"), fetchJson("v1/activity")]);
  renderHeader(status);
  renderNodes(getElement("nodes"), status);
  const latestSample = samples.at(-1);
  if (latestSample !== undefined) {
    // The status is up to a second newer than the sample, and the page must show one worker count.
    latestSample.worker_count = status.worker_count;
  }
  planDiagram.render(status, catalog, latestSample?.input_rate ?? 0);
  charts.forEach((chart) => chart.render(samples));
  /** @type {[{rows: Row[]}, void]} */
  const [deadLetters] = await Promise.all([fetchExactJson("v1/dead-letters?limit=20"), viewGrid.refresh(catalog.views)]);
  renderDeadLetters(getElement("dead-letters"), deadLetters.rows);
}

/** @param {unknown} error null when the last refresh succeeded */
function renderConnectionState(error) {
  const requiresToken = error instanceof ApiError && (error.status === 401 || error.status === 403);
  getElement("token-form").hidden = !requiresToken;
  const banner = getElement("connection-error");
  banner.hidden = error === null;
  banner.textContent = error instanceof ApiError ? error.message : "The node does not respond. Retrying every second.";
  document.querySelector("main")?.classList.toggle("stale", error !== null);
}

async function pollNode() {
  const startMillis = performance.now();
  if (!document.hidden) {
    renderConnectionState(await refreshPage().then(() => null, (error) => error));
  }
  setTimeout(pollNode, Math.max(0, startMillis + POLL_INTERVAL_MILLIS - performance.now()));
}

getElement("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  storeToken(/** @type {HTMLInputElement} */ (getElement("token-input")).value.trim());
});
void pollNode();
