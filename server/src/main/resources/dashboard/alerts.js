import { createElement, updateChildren } from "./dom.js";
import { formatCount, formatDecimal, formatDuration, formatTime } from "./format.js";

/** @import { GroupLag, Status } from "./api.js" */
/** @typedef {{severity: "error" | "warning", title: string, detail: string}} Alert */

// The thresholds are those of examples/prometheus.
const LATE_MILLIS = 500;
const STALLED_MILLIS = 10_000;
const MAX_RETENTION_USE = 0.75;

/** @param {number} delayMillis */
export function getDelaySeverity(delayMillis) {
  if (delayMillis >= STALLED_MILLIS) {
    return "error";
  }
  return delayMillis > LATE_MILLIS ? "warning" : null;
}

/** Returns what needs an operator's attention, errors first. @param {Status} status @param {GroupLag[]} lags */
export function listAlerts(status, lags) {
  return [...findTableAlerts(status), ...findNodeAlerts(status), ...findClientAlerts(status, lags)]
    .sort((first, second) => first.severity.localeCompare(second.severity));
}

/** @param {HTMLElement} container @param {Alert[]} alerts */
export function renderAlerts(container, alerts) {
  updateChildren(container, ...alerts.map(({ severity, title, detail }) =>
    createElement("li", severity, createElement("strong", "", `${title}: `), createElement("span", "", detail))));
}

/** @param {Status} status @returns {Generator<Alert>} */
function* findTableAlerts(status) {
  for (const table of status.tables) {
    if (table.refusal_reason !== null) {
      yield { severity: "error", title: `Table ${table.name} refuses input`, detail: table.refusal_reason };
    }
    if (table.skipped_change_count) {
      yield { severity: "warning", title: `Table ${table.name} lacks changes`,
        detail: `${formatDecimal(table.skipped_change_count)} were lost and skipped` };
    }
    const severity = getDelaySeverity(table.delay_ms);
    if (severity !== null) {
      yield { severity, title: `Results of table ${table.name} are late`, detail: formatDuration(table.delay_ms) };
    }
  }
}

/** @param {Status} status @returns {Generator<Alert>} */
function* findNodeAlerts(status) {
  if (status.unavailable_data) {
    yield { severity: "error", title: "Stored data is unavailable", detail: status.unavailable_data.message };
  }
  for (const { message } of status.lost_commits) {
    yield { severity: "warning", title: "Commits were lost", detail: message };
  }
  for (const { id, state, disk_full, overload_reason, http_address } of status.nodes) {
    if (state === "down") {
      yield { severity: "warning", title: `Node ${id} is down`, detail: http_address };
    }
    if (disk_full) {
      yield { severity: "error", title: `The disk of node ${id} is full`, detail: "free space, or lower the retention" };
    }
    if (overload_reason !== null && !status.tables.some((table) => table.refusal_reason === overload_reason)) {
      yield { severity: "error", title: `Node ${id} is overloaded`, detail: overload_reason };
    }
  }
}

/** @param {Status} status @param {GroupLag[]} lags @returns {Generator<Alert>} */
function* findClientAlerts(status, lags) {
  for (const { table, non_idempotent_clients } of status.producers) {
    for (const client of non_idempotent_clients) {
      yield {
        severity: "warning",
        title: `Producer ${client.client_id} lacks idempotence`,
        detail: `table ${table} rejected ${formatDecimal(client.rejected_batch_count)} of its batches, the last at`
          + ` ${formatTime(client.last_time)}. Set enable.idempotence=true, or send an Idempotency-Key over HTTP`,
      };
    }
  }
  for (const { group, topic, lag_rows, lost_rows, retention_use } of lags) {
    if (lost_rows > 0) {
      const detail = `retention deleted ${formatCount(lost_rows, "unread row")} of ${topic}`;
      yield { severity: "error", title: `Consumer group ${group} lost rows`, detail };
    } else if (retention_use >= MAX_RETENTION_USE) {
      const detail = `${formatCount(lag_rows, "unread row")} of ${topic}, at ${Math.round(100 * retention_use)}% of the retention`;
      yield { severity: "warning", title: `Consumer group ${group} is about to lose rows`, detail };
    }
  }
}
