// All page content is built here from text nodes, so event text is never parsed as markup.

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {...(Node | string)} children
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {...(Node | string)} children
 */
export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  element.append(...children);
  return element;
}

/** @param {HTMLElement[]} headerCells @param {HTMLElement[][]} rows */
export function createTable(headerCells, rows) {
  return createElement(
    "table",
    "",
    createElement("thead", "", createElement("tr", "", ...headerCells)),
    createElement("tbody", "", ...rows.map((cells) => createElement("tr", "", ...cells))),
  );
}

/** @param {string} text */
export function createPlaceholder(text) {
  return createElement("p", "placeholder", text);
}

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (element === null) {
    throw new Error(`index.html has no element with id ${id}`);
  }
  return element;
}
