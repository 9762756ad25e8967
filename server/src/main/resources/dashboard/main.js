import { getDelaySeverity, listAlerts, renderAlerts } from "./alerts.js";
import { ApiError, describeError, fetchJson } from "./api.js";
import { Chart, mergeSamples, selectPoints } from "./charts.js";
import { DeadLetterList } from "./dead-letters.js";
import { getElement, updateText } from "./dom.js";
import { markCurrent, markStale } from "./header.js";
import { KeyHistory } from "./history.js";
import { renderKeyedTables } from "./keyed-tables.js";
import { renderNodes } from "./nodes.js";
import { renderPlan } from "./plan.js";
import { addSessionListeners } from "./session.js";
import { ViewGrid } from "./views.js";

/** @import { Catalog, GroupLag, Sample, Status, TableStatus, View } from "./api.js" */
/** @import { Key } from "./rows.js" */

const POLL_INTERVAL_MILLIS = 1000;
const GROUP_POLL_INTERVAL_MILLIS = 5000;

const charts = /** @type {const} */ ([
  { field: "input_rate", title: "Input rate", description: "acknowledged", unit: "events/s",
    colorVariable: "--input", minAxisValue: 10 },
  { field: "worker_count", title: "Workers", description: "short-lived", unit: "running",
    colorVariable: "--burst", minAxisValue: 4 },
  { field: "delay_ms", title: "Result delay", description: "window end to commit, slowest view", unit: "ms",
    colorVariable: "--healthy", minAxisValue: 200 },
]).map((options) => {
  const chart = new Chart(getElement("charts"), options);
  chart.output.id = options.field;
  return { field: options.field, chart };
});
const viewGrid = new ViewGrid(getElement("views"), (view, key) => {
  historyOpener = document.activeElement;
  openHistory(view, key);
  getElement("history").focus({ preventScroll: true });
  getElement("history").scrollIntoView();
});
const deadLetters = new DeadLetterList(getElement("dead-letters"), getElement("dead-letter-count"));

/** @type {View[]} */
let views = [];
/** @type {TableStatus[]} */
let tables = [];
/** @type {GroupLag[]} */
let groupLags = [];
/** @type {KeyHistory | null} */
let keyHistory = null;
/** @type {Element | null} */
let historyOpener = null;
/** @type {Sample[]} */
let activitySamples = [];
let clusterTimeMillis = 0;

/** Returns the time by which the view's windows have closed: for one by event time, its table's watermark. @param {View} view */
function getClockMillis(view) {
  const watermark = view.window_time === "event" && tables.find(({ name }) => name === view.table)?.watermark;
  return watermark ? Date.parse(watermark) : clusterTimeMillis;
}

/** @param {View} view @param {Key} key */
function openHistory(view, key) {
  closeHistory();
  const container = getElement("history");
  container.hidden = false;
  keyHistory = new KeyHistory(container, view, key, leaveHistory);
  void keyHistory.refresh(getClockMillis(view));
}

/** Follows a replacement of the history's view, and ends the history if its key is gone. @param {KeyHistory} history */
function refreshHistory(history) {
  if (history.isPaused) {
    return;
  }
  const view = views.find(({ id }) => id === history.view.id);
  if (view === undefined) {
    history.invalidate("the view was dropped.");
  } else if (String(view.key_columns) !== String(history.view.key_columns)) {
    history.invalidate("the view now has other key columns.");
  } else if (JSON.stringify(view) !== JSON.stringify(history.view)) {
    const hasFocus = getElement("history").contains(document.activeElement);
    openHistory(view, history.key);
    if (hasFocus) {
      getElement("history").focus({ preventScroll: true });
    }
  } else {
    void history.refresh(getClockMillis(view));
  }
}

function closeHistory() {
  keyHistory?.destroy();
  keyHistory = null;
  getElement("history").hidden = true;
}

/** Closes the history, and returns the focus to the control that opened it. */
function leaveHistory() {
  closeHistory();
  if (historyOpener instanceof HTMLElement) {
    historyOpener.focus();
  }
}

/** @param {Status} status @param {Catalog} catalog @param {Sample[]} samples */
function renderActivity(status, catalog, samples) {
  const headlines = {
    input_rate: selectPoints(samples, "input_rate", clusterTimeMillis).at(-1)?.value ?? null,
    worker_count: status.worker_count,
    delay_ms: Math.max(0, ...status.tables.map((table) => table.delay_ms)),
  };
  charts.forEach(({ field, chart }) => chart.render(selectPoints(samples, field, clusterTimeMillis), headlines[field]));
  getElement("delay_ms").className = getDelaySeverity(headlines.delay_ms) ?? "";
  renderPlan(getElement("plan"), status, catalog, headlines.input_rate);
  updateText(getElement("plan-caption"), `epoch ${status.plan_epoch} · `
    + (status.plan === "burst" ? "partial aggregation is split across workers" : "everything runs on the nodes"));
}

async function refreshPage() {
  /** @type {[Status, Catalog, {samples: Sample[]}]} */
  const [status, catalog, { samples }] =
    await Promise.all([fetchJson("v1/status"), fetchJson("v1/catalog"), fetchJson("v1/activity")]);
  if (!status.serving || status.sequencer_leader === null) {
    throw new ApiError(503, `Node ${status.node} has no connection to a leader.`);
  }
  getElement("token-form").hidden = true;
  views = catalog.views;
  tables = status.tables;
  clusterTimeMillis = Date.parse(status.time);
  const alerts = listAlerts(status, groupLags);
  markCurrent(status, alerts);
  renderAlerts(getElement("alerts"), alerts);
  renderNodes(getElement("nodes"), status);
  renderKeyedTables(getElement("keyed-tables"), status, catalog);
  activitySamples = mergeSamples(activitySamples, samples, clusterTimeMillis);
  renderActivity(status, catalog, activitySamples);
  // These requests can be slow, and must not delay the next status.
  viewGrid.refresh(views, getClockMillis);
  void deadLetters.refresh(status.dead_letter_count);
  if (keyHistory !== null) {
    refreshHistory(keyHistory);
  }
}

/** @param {unknown} error */
function renderFailure(error) {
  getElement("token-form").hidden = !(error instanceof ApiError && [401, 403, 431].includes(error.status));
  markStale(describeError(error));
}

/** After a failure, the previous lags and their alerts remain. */
async function refreshGroupLags() {
  groupLags = await fetchJson("v1/consumer-groups").then((body) => body.lags, () => groupLags);
}

/** @param {() => Promise<void>} refresh @param {number} intervalMillis */
async function pollWhileVisible(refresh, intervalMillis) {
  const startMillis = performance.now();
  if (!document.hidden) {
    await refresh();
  }
  setTimeout(() => pollWhileVisible(refresh, intervalMillis), startMillis + intervalMillis - performance.now());
}

addSessionListeners();
getElement("history").addEventListener("keydown", (event) => event.key === "Escape" && leaveHistory());
void pollWhileVisible(() => refreshPage().catch(renderFailure), POLL_INTERVAL_MILLIS);
void pollWhileVisible(refreshGroupLags, GROUP_POLL_INTERVAL_MILLIS);
