import { createElement, createTable, fitTable, updateChildren } from "./dom.js";
import { formatDecimal } from "./format.js";

/** @import { Catalog, Status } from "./api.js" */

/** Hides the card while there is no keyed table. @param {HTMLElement} container @param {Status} status @param {Catalog} catalog */
export function renderKeyedTables(container, status, catalog) {
  const rows = catalog.tables.filter((table) => table.primary_key.length > 0).map((table) => {
    const storedBytes = status.tables.find(({ name }) => name === table.name)?.stored_bytes ?? 0;
    return [
      createElement("td", "code", table.name),
      createElement("td", "code", table.primary_key.join(", ")),
      createElement("td", "muted", table.format),
      createElement("td", "numeric", `${formatDecimal(Math.ceil(storedBytes / 1024))} KiB`),
    ];
  });
  const headerCells = [
    ...["Table", "Primary key", "Format"].map((title) => createElement("th", "", title)),
    createElement("th", "numeric", "Stored"),
  ];
  /** @type {HTMLElement} */ (container.parentElement).hidden = rows.length === 0;
  updateChildren(container, createTable(headerCells, rows));
  fitTable(container);
}
