// All text reaches the page through textContent, so data from the chain is never parsed as markup.

const MAX_QUOTA_WAIT_SECONDS = 5;
const NO_ANSWER = { code: "no_answer", message: "The server does not answer." };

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

export function formatTime(unixTime) {
  const time = new Date(unixTime * 1000);
  const isToday = time.toDateString() === new Date().toDateString();
  return time.toLocaleString("en-GB", { dateStyle: isToday ? undefined : "medium", timeStyle: "medium" });
}

export function sleep(seconds) {
  return new Promise((resolve) => setTimeout(resolve, seconds * 1000));
}

export class ApiError extends Error {
  constructor({ code, message }, retrySeconds = 0) {
    super(message);
    Object.assign(this, { code, retrySeconds });
  }
}

// A 64-bit integer from SQL would be rounded as a JavaScript number.
function keepLargeInteger(_, value, context) {
  const isRounded = Number.isInteger(value) && !Number.isSafeInteger(value);
  return isRounded && context ? context.source : value;
}

/** Throws only `ApiError`. A short wait for the key's quota is no error. */
export async function fetchJson(path, { body, timeoutSeconds = 8, signal } = {}) {
  const deadline = performance.now() + 1000 * MAX_QUOTA_WAIT_SECONDS;
  for (;;) {
    const key = sessionStorage.getItem("apiKey");
    let response, result;
    try {
      response = await fetch(path, {
        method: body ? "POST" : "GET",
        headers: { ...(key && { Authorization: `Bearer ${key}` }), ...(body && { "Content-Type": "application/json" }) },
        body: body && JSON.stringify(body),
        signal: AbortSignal.any([AbortSignal.timeout(timeoutSeconds * 1000), signal].filter(Boolean)),
      });
      result = JSON.parse(await response.text(), keepLargeInteger);
    } catch {
      throw new ApiError(NO_ANSWER);
    }
    if (response.ok) return result;
    const error = new ApiError(result.error ?? NO_ANSWER, Number(response.headers.get("Retry-After")));
    if (error.code !== "rate_limited" || performance.now() + 1000 * error.retrySeconds > deadline) throw error;
    await sleep(error.retrySeconds);
  }
}

export function getChainPath(chain, resource) {
  return `v1/chains/${encodeURIComponent(chain)}/${resource}`;
}
