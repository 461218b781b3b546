// Updates the document in place. An element that stays is never replaced or moved
// needlessly, and a text only if it has changed, so focus, selection, hover and a click
// in progress survive a refresh. Data reaches the document only as text, never as markup.

/**
 * Describes an element. Among its siblings it is identified by its attribute data-key,
 * or else by its index.
 * @typedef {{tag: string, attributes: Record<string, string | number>, children: Content[]}} Template
 * @typedef {Template | string} Content
 */

/** @type {(id: string) => HTMLElement} */
export const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @type {(tag: string, attributes: Template["attributes"], ...children: Content[]) => Template} */
export const createTemplate = (tag, attributes, ...children) => ({ tag, attributes, children });

/** @type {(content: Content, index: number) => string} */
const getContentKey = (content, index) =>
  typeof content === "string" ? `#text ${index}` : `${content.tag} ${content.attributes["data-key"] ?? index}`;

/** @type {WeakMap<Node, string>} */
const nodeKeys = new WeakMap();

/**
 * Makes the children of parent match contents.
 * @param {Element} parent
 * @param {Content[]} contents
 * @returns {void}
 */
export function updateChildren(parent, contents) {
  const keys = contents.map(getContentKey);
  const remainingKeys = new Set(keys);
  /** @type {Map<string, ChildNode>} */
  const existing = new Map();
  for (const child of Array.from(parent.childNodes)) {
    const key = nodeKeys.get(child) ?? "";
    if (remainingKeys.has(key)) existing.set(key, child);
    else child.remove();
  }
  const children = contents.map((content, index) => {
    const child = existing.get(keys[index]) ??
      (typeof content === "string" ? new Text() : document.createElementNS(parent.namespaceURI, content.tag));
    nodeKeys.set(child, keys[index]);
    if (typeof content !== "string") updateElement(/** @type {Element} */ (child), content);
    else if (child.nodeValue !== content) child.nodeValue = content;
    return child;
  });
  orderChildren(parent, children);
}

/**
 * Moves the other children around the one that has the focus or the selection, which a
 * move would remove.
 * @param {Element} parent
 * @param {ChildNode[]} children
 * @returns {void}
 */
function orderChildren(parent, children) {
  const selection = getSelection();
  const usedNode = selection?.isCollapsed === false ? selection.anchorNode : document.activeElement;
  const anchor = children.find((child) => child.contains(usedNode));
  let next = parent.firstChild;
  for (const child of children) {
    if (child === next || child === anchor) next = child.nextSibling;
    else parent.insertBefore(child, next);
  }
}

/**
 * @param {Element} element
 * @param {Template} template
 * @returns {void}
 */
function updateElement(element, { attributes, children }) {
  for (const name of element.getAttributeNames()) {
    if (!(name in attributes)) element.removeAttribute(name);
  }
  for (const [name, value] of Object.entries(attributes)) {
    if (element.getAttribute(name) !== String(value)) element.setAttribute(name, String(value));
  }
  updateChildren(element, children);
}
