import { getElement, updateText } from "./dom.js";
import { formatCount, formatTime } from "./format.js";

/** @import { Alert } from "./alerts.js" */
/** @import { Status } from "./api.js" */

const STALE_TIMEOUT_MILLIS = 2000;

let staleTimer = 0;
let lastUpdateTime = "";

/** Shows the page as current until the next status is overdue. @param {Status} status @param {Alert[]} alerts */
export function markCurrent(status, alerts) {
  lastUpdateTime = status.time;
  const liveCount = status.nodes.filter((node) => node.state !== "down").length;
  renderState(`${liveCount} of ${formatCount(status.nodes.length, "node")} live · served by node ${status.node}`, null);
  renderBadge("health-badge", alerts[0]?.severity ?? "", alerts.length === 0 ? "healthy" : formatCount(alerts.length, "alert"));
  renderBadge("plan-badge", status.plan, `${status.plan} plan`);
  staleTimer = setTimeout(() => markStale(document.hidden ? "" : "The node does not respond."), STALE_TIMEOUT_MILLIS);
}

/** @param {string} reason empty to show no banner */
export function markStale(reason) {
  renderState(lastUpdateTime && `last update at ${formatTime(lastUpdateTime)}`, reason);
  renderBadge("health-badge", "error", "not current");
  renderBadge("plan-badge", "", "");
}

/** @param {string} summary @param {string | null} staleReason */
function renderState(summary, staleReason) {
  clearTimeout(staleTimer);
  updateText(getElement("cluster-summary"), summary);
  getElement("connection-error").hidden = !staleReason;
  updateText(getElement("connection-error"), staleReason ?? "");
  document.querySelector("main")?.classList.toggle("stale", staleReason !== null);
}

/** @param {string} id @param {string} className @param {string} text */
function renderBadge(id, className, text) {
  const badge = getElement(id);
  badge.hidden = text === "";
  badge.className = `badge ${className}`;
  updateText(badge, text);
}
