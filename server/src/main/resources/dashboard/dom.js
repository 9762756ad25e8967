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
