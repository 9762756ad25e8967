// All page content is built here from text nodes, so event text is never parsed as markup.

const TABLE_LAYOUTS = ["wide", "wrapped"];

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
 * Like replaceChildren, but modifies the existing nodes, which keep their focus, selection and pending clicks.
 * Event listeners are not copied, so they belong on the parent.
 * @param {Node} parent
 * @param {...Node} children
 */
export function updateChildren(parent, ...children) {
  [...parent.childNodes].slice(children.length).forEach((node) => node.remove());
  children.forEach((child, index) => {
    const existing = parent.childNodes[index];
    if (existing === undefined) {
      parent.appendChild(child);
    } else if (existing instanceof HTMLElement && child instanceof HTMLElement && existing.tagName === child.tagName) {
      copyAttributes(child, existing);
      updateChildren(existing, ...child.childNodes);
    } else if (!existing.isEqualNode(child)) {
      existing.replaceWith(child);
    }
  });
}

/**
 * Like replaceChildren, but leaves the children that stay in the document, so that they keep the focus.
 * @param {Element} parent
 * @param {Element[]} children
 */
export function arrangeChildren(parent, children) {
  [...parent.children].filter((child) => !children.includes(child)).forEach((child) => child.remove());
  children.forEach((child, index) => {
    if (parent.children[index] !== child) {
      parent.insertBefore(child, parent.children[index] ?? null);
    }
  });
}

/** @param {HTMLElement} source @param {HTMLElement} target */
function copyAttributes(source, target) {
  target.getAttributeNames().filter((name) => !source.hasAttribute(name)).forEach((name) => target.removeAttribute(name));
  for (const { name, value } of source.attributes) {
    if (name === "style") {
      // The content security policy forbids setting this attribute directly.
      target.style.cssText = value;
    } else if (target.getAttribute(name) !== value) {
      target.setAttribute(name, value);
    }
  }
}

/** @param {Node} parent @param {string} text */
export function updateText(parent, text) {
  updateChildren(parent, new Text(text));
}

/** @param {HTMLElement[]} headerCells @param {HTMLElement[][]} rows */
export function createTable(headerCells, rows) {
  for (const cells of rows.filter(({ length }) => length === headerCells.length)) {
    cells.forEach((cell, index) => (cell.dataset.label = headerCells[index].textContent ?? ""));
  }
  return createElement(
    "table",
    "",
    createElement("thead", "", createElement("tr", "", ...headerCells)),
    createElement("tbody", "", ...rows.map((cells) => createElement("tr", "", ...cells))),
  );
}

/**
 * Shows every column of the container's table, since a number that is cut at an edge reads as another one.
 * A table that overflows gets the layout "wide", in which a view's card takes a whole row, and then "wrapped".
 * It keeps that until the page's width changes, so that cards do not move with each window.
 * @param {HTMLElement} container
 */
export function fitTable(container) {
  if (container.dataset.pageWidth !== String(innerWidth)) {
    container.dataset.pageWidth = String(innerWidth);
    container.classList.remove(...TABLE_LAYOUTS);
  }
  for (const layout of TABLE_LAYOUTS) {
    if (container.scrollWidth > container.clientWidth) {
      container.classList.add(layout);
    }
  }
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
