import { createElement, createTable, fitTable, updateChildren } from "./dom.js";
import { formatDecimal } from "./format.js";

/** @import { NodeStatus, Status } from "./api.js" */

/** @param {HTMLElement} container @param {Status} status */
export function renderNodes(container, status) {
  const headerCells = [
    ...["Node", "State", "Role", "Version"].map((title) => createElement("th", "", title)),
    ...["Workers", "Backlog"].map((title) => createElement("th", "numeric", title)),
  ];
  updateChildren(container, createTable(headerCells, status.nodes.map((node) => createCells(node, status))));
  fitTable(container);
}

/** @param {NodeStatus} node @param {Status} status */
function createCells(node, status) {
  const isDown = node.state === "down";
  const state = node.disk_full && !isDown ? "disk full" : node.state;
  const followerRole = node.voter ? "voter" : "member";
  const role = node.id === status.sequencer_leader ? "leader" : followerRole;
  return [
    createElement("td", "", `${node.id} `, createElement("span", "muted code", node.http_address)),
    createElement("td", "", createElement("span", `badge ${node.disk_full ? "error" : node.state}`, state)),
    createElement("td", role === "leader" ? "" : "muted", role),
    createElement("td", "muted", node.version ?? "–"),
    createElement("td", "numeric", isDown ? "–" : formatDecimal(node.worker_count)),
    createElement("td", "numeric", isDown ? "–" : `${formatDecimal(node.backlog_ms)} ms`),
  ];
}
