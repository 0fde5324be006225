// Builds elements. Every string becomes a text node, so a name that a user chose is never parsed as markup.

export function getElement(id) {
  return document.getElementById(id);
}

export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

export function createSvgElement(tagName, attributes, ...children) {
  const element = document.createElementNS('http://www.w3.org/2000/svg', tagName);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children);
  return element;
}

export function createLegendEntry(colourClass, label, value) {
  return createElement('span', `swatch ${colourClass}`, `${label} `, createElement('b', '', value));
}

/** Each column is {title, className, getContent(row)}. The class "number" aligns right, "name" truncates, "wrapped" wraps. */
export function createTable(columns, rows, emptyMessage) {
  if (rows.length === 0) {
    return createElement('span', 'muted', emptyMessage);
  }
  const createRow = (tagName, getContent) =>
    createElement(
      'tr',
      '',
      ...columns.map((column) => createCell(tagName, column.className ?? '', getContent(column))),
    );
  return createElement(
    'table',
    '',
    createElement(
      'thead',
      '',
      createRow('th', (column) => column.title),
    ),
    createElement('tbody', '', ...rows.map((row) => createRow('td', (column) => column.getContent(row)))),
  );
}

/** Replaces the children of `container`, and moves the focus to the new element with the same `data-key`. */
export function replaceContent(container, ...children) {
  const focusedKey = container.contains(document.activeElement) ? document.activeElement.dataset.key : undefined;
  container.replaceChildren(...children);
  if (focusedKey !== undefined) {
    const keyedElements = [...container.querySelectorAll('[data-key]')];
    keyedElements.find((element) => element.dataset.key === focusedKey)?.focus({preventScroll: true});
  }
}

function createCell(tagName, className, content) {
  const cell = createElement(tagName, className, content);
  cell.title = cell.textContent;
  return cell;
}
