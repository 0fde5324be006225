// Builds elements. Every string becomes a text node, so a name that a user chose is never parsed as markup.

/** The target of a pointer that is down. Replacing it before the pointer is released would lose the click. */
let pressedElement = null;
addEventListener('pointerdown', (event) => {
  pressedElement = event.target;
});
for (const eventType of ['pointerup', 'pointercancel', 'contextmenu', 'blur']) {
  addEventListener(eventType, () => {
    pressedElement = null;
  });
}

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

/** Each column is {title, className, getContent(row)}. The class "number" aligns right, and "wrapped" wraps. */
export function createTable(columns, rows, emptyMessage) {
  if (rows.length === 0) {
    return createElement('span', 'muted', emptyMessage);
  }
  const createRow = (tagName, getContent) =>
    createElement('tr', '', ...columns.map((column) => createCell(tagName, column, getContent(column))));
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

/**
 * Replaces the children of `container`, unless they are equal or the user is clicking or selecting them. The focus moves to
 * the new element with the same `data-key`.
 */
export function replaceContent(container, ...children) {
  const replacement = container.cloneNode(false);
  replacement.append(...children);
  const isChanged = !replacement.isEqualNode(container);
  const isSelected = containsSelection(container);
  container.classList.toggle('paused', isChanged && isSelected);
  if (!isChanged || isSelected || container.contains(pressedElement)) {
    return;
  }
  const focusedKey = container.contains(document.activeElement) ? document.activeElement.dataset.key : undefined;
  container.replaceChildren(...replacement.childNodes);
  if (focusedKey !== undefined) {
    const keyedElements = [...container.querySelectorAll('[data-key]')];
    keyedElements.find((element) => element.dataset.key === focusedKey)?.focus({preventScroll: true});
  }
}

/** Unlike `replaceContent`, it also replaces selected text if that has changed. */
export function setText(id, text) {
  if (getElement(id).textContent !== text) {
    getElement(id).textContent = text;
  }
}

function containsSelection(container) {
  const selection = getSelection();
  return !selection.isCollapsed && container.contains(selection.anchorNode);
}

/** A narrow screen shows `data-label` in place of the table's header. */
function createCell(tagName, column, content) {
  const cell = createElement(tagName, column.className ?? '', content);
  cell.dataset.label = column.title;
  return cell;
}
