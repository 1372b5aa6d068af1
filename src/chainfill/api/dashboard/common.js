// All text reaches the page through textContent, so data from the chain is never parsed as markup.

export function createElement(tag, text = "", className = "") {
  return Object.assign(document.createElement(tag), { textContent: text, className });
}

/** A cell is a string or a `td` element. */
export function createTable(headings, rows, emptyText) {
  if (rows.length === 0) return createElement("p", emptyText, "muted");
  const table = createElement("table");
  table.createTHead().insertRow().append(...headings.map((heading) => createElement("th", heading)));
  const body = table.createTBody();
  for (const row of rows) {
    body.insertRow().append(...row.map((cell) => (cell instanceof Node ? cell : createElement("td", cell))));
  }
  return table;
}

/** Leaves equal content alone, so that a refresh keeps the reader's selection and scroll position. */
export function updateChildren(parent, children) {
  const isUnchanged =
    parent.children.length === children.length &&
    children.every((child, index) => child.isEqualNode(parent.children[index]));
  if (!isUnchanged) parent.replaceChildren(...children);
}

export function formatCount(value) {
  return value === null || value === undefined ? "–" : Math.round(value).toLocaleString("en-US");
}

export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export class ApiError extends Error {
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }
}

// A 64-bit integer from SQL would be rounded as a JavaScript number.
function keepLargeInteger(_, value, context) {
  const isRounded = Number.isInteger(value) && !Number.isSafeInteger(value);
  return isRounded && context ? context.source : value;
}

export async function fetchJson(path, { body, timeoutSeconds = 10 } = {}) {
  const key = sessionStorage.getItem("apiKey");
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    headers: { ...(key && { Authorization: `Bearer ${key}` }), ...(body && { "Content-Type": "application/json" }) },
    body: body && JSON.stringify(body),
    signal: AbortSignal.timeout(timeoutSeconds * 1000),
  });
  const result = JSON.parse(await response.text(), keepLargeInteger);
  if (!response.ok) throw new ApiError(result.error);
  return result;
}

export function getChainPath(chain, resource) {
  return `v1/chains/${encodeURIComponent(chain)}/${resource}`;
}
