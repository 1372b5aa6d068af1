import { createTable, fetchJson, formatCount, formatQuantity, getChainPath } from "./common.js";

const DEFAULT_PARAMETERS = "to_block=watermark&order=desc&limit=10";
const COLUMNS = {
  events: ["block_number", "log_index", "finalized", "source", "event", "address", "args"],
  children: ["creation_block", "finalized", "source", "address", "parent", "args"],
};
const TIMEOUT_SECONDS = 120;
// A larger table blocks the page for seconds.
const MAX_SHOWN_ROW_COUNT = 1000;

const ELEMENT_NAMES = ["kind", "chain", "text", "next", "summary", "result", "detail"];
const [kind, chain, text, nextButton, summary, result, detail] = ELEMENT_NAMES.map((name) =>
  document.getElementById(`query-${name}`),
);
let runCount = 0;

function formatCell(value) {
  return typeof value === "string" ? value : JSON.stringify(value);
}

async function fetchSqlRows(query) {
  const body = { query, to_block: "watermark" };
  const { columns, rows } = await fetchJson("v1/sql", { body, timeoutSeconds: TIMEOUT_SECONDS });
  const headings = columns.map((column) => column.name);
  const getItem = (rowIndex) => Object.fromEntries(headings.map((name, index) => [name, rows[rowIndex][index]]));
  return { headings, rows, getItem, range: "through the watermark" };
}

async function fetchPageRows(chainName, resource, query, cursor) {
  const parameters = new URLSearchParams(query.trim());
  if (cursor) parameters.set("cursor", cursor);
  const page = await fetchJson(`${getChainPath(chainName, resource)}?${parameters}`, { timeoutSeconds: TIMEOUT_SECONDS });
  return {
    headings: COLUMNS[resource],
    rows: page[resource].map((item) => COLUMNS[resource].map((name) => item[name])),
    getItem: (rowIndex) => page[resource][rowIndex],
    range: `through block ${formatCount(page.to_block)}`,
    fetchNextRows: page.next_cursor && (() => fetchPageRows(chainName, resource, query, page.next_cursor)),
  };
}

function showRows({ headings, rows, getItem, range, fetchNextRows }, milliseconds) {
  const shownRows = rows.slice(0, MAX_SHOWN_ROW_COUNT);
  summary.textContent =
    `${formatQuantity(rows.length, "row")} ${range}, ${formatCount(milliseconds)} ms.` +
    (shownRows.length < rows.length ? ` The first ${formatCount(shownRows.length)} are shown.` : "") +
    (rows.length ? " Click a row for all its fields." : "");
  result.replaceChildren(createTable(headings, shownRows.map((row) => row.map(formatCell)), ""));
  result.querySelectorAll("tbody tr").forEach((row, index) => {
    row.onclick = () => Object.assign(detail, { textContent: JSON.stringify(getItem(index), null, 2), hidden: false });
  });
  Object.assign(nextButton, { hidden: !fetchNextRows, onclick: () => runQuery(fetchNextRows) });
}

function fetchFirstRows() {
  return kind.value === "sql" ? fetchSqlRows(text.value) : fetchPageRows(chain.value, kind.value, text.value);
}

async function runQuery(fetchRows = fetchFirstRows) {
  const runNumber = ++runCount;
  const startTime = performance.now();
  Object.assign(summary, { textContent: "Running…", className: "muted" });
  result.replaceChildren();
  nextButton.hidden = detail.hidden = true;
  try {
    const response = await fetchRows();
    if (runNumber === runCount) showRows(response, performance.now() - startTime);
  } catch (error) {
    if (runNumber === runCount) Object.assign(summary, { textContent: error.message, className: "alert" });
  }
}

async function showExample() {
  text.value = kind.value === "sql" ? "" : DEFAULT_PARAMETERS;
  if (kind.value !== "sql") return;
  const { sources } = await fetchJson(getChainPath(chain.value, "sources"));
  if (text.value === "") text.value = `SELECT * FROM ${sources[0].events[0].table} LIMIT 10`;
}

export function showQueryBox(chainNames) {
  if (chainNames.join() !== [...chain.options].map((option) => option.value).join()) {
    chain.replaceChildren(...chainNames.map((name) => new Option(name, name)));
  }
  document.getElementById("query").hidden = false;
}

text.value = DEFAULT_PARAMETERS;
kind.addEventListener("change", showExample);
text.addEventListener("keydown", (event) => {
  if (event.key === "Enter" && (kind.value !== "sql" || event.ctrlKey || event.metaKey)) {
    event.preventDefault();
    runQuery();
  }
});
document.getElementById("query-form").addEventListener("submit", (event) => {
  event.preventDefault();
  runQuery();
});
