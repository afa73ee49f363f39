// Strings only ever become text nodes.

/** @typedef {Node | string} Content */

/**
 * @template Row
 * @typedef {{title: string, isNumber?: boolean, render: (row: Row) => Content}} Column
 */

/**
 * @param {string} tagName
 * @param {string} className
 * @param {Content[]} children
 */
export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  if (className !== "") element.className = className;
  element.append(...children);
  return element;
}

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * A screen reader announces every replacement, and a selection is lost by it.
 *
 * @param {HTMLElement} element
 * @param {Node} content
 */
export function replaceChangedContent(element, content) {
  if (element.textContent !== content.textContent) element.replaceChildren(content);
}

/**
 * Keeps each descendant that is unchanged, and with it the selection, the focus and the input of a form.
 *
 * @param {Node} parent
 * @param {ChildNode[]} children
 */
export function replaceChangedChildren(parent, children) {
  for (const [index, child] of children.entries()) {
    const previous = /** @type {ChildNode | null} */ (parent.childNodes.item(index));
    if (previous === null) parent.appendChild(child);
    else if (previous.cloneNode().isEqualNode(child.cloneNode()))
      replaceChangedChildren(previous, [...child.childNodes]);
    else previous.replaceWith(child);
  }
  for (const child of [...parent.childNodes].slice(children.length)) child.remove();
}

/** @param {(string | number)[]} segments */
export function formatRoute(segments) {
  return `#/${segments.map(encodeURIComponent).join("/")}`;
}

/**
 * @param {string} text
 * @param {(string | number)[]} route
 */
export function createLink(text, ...route) {
  const link = createElement("a", "", text);
  link.setAttribute("href", formatRoute(route));
  return link;
}

/** @param {string} text */
export function createCode(text) {
  return createElement("code", "", text);
}

/** @param {Record<string, Content | undefined>} fields Those without a value are left out. */
export function createFieldList(fields) {
  const items = Object.entries(fields).flatMap(([name, value]) =>
    value === undefined ? [] : [createElement("dt", "", name), createElement("dd", "", value)],
  );
  return createElement("dl", "", ...items);
}

/**
 * @template Row
 * @param {Row[]} rows
 * @param {Column<Row>[]} columns
 */
export function createTable(rows, columns) {
  /** @type {(tagName: string, render: (column: Column<Row>) => Content) => HTMLElement} */
  const createRow = (tagName, render) => {
    const cells = columns.map((column) => {
      const cell = createElement(tagName, column.isNumber ? "number" : "", render(column));
      // A narrow screen stacks the cells, and shows this beside each.
      cell.dataset.title = column.title;
      return cell;
    });
    return createElement("tr", "", ...cells);
  };
  const head = createElement(
    "thead",
    "",
    createRow("th", (column) => column.title),
  );
  const body = createElement("tbody", "", ...rows.map((row) => createRow("td", (column) => column.render(row))));
  return createElement("div", "table", createElement("table", "", head, body));
}
