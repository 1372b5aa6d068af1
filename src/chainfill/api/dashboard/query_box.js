import { createTable, fetchJson, formatCount, getChainPath } from "./common.js";

const DEFAULT_PARAMETERS = "to_block=watermark&order=desc&limit=10";
const COLUMNS = {
  events: ["block_number", "log_index", "finalized", "source", "event", "address", "args"],
  children: ["creation_block", "finalized", "source", "address", "parent", "args"],
};
const TIMEOUT_SECONDS = 120;

const [kind, chain, text, summary, result] = ["kind", "chain", "text", "summary", "result"].map((name) =>
  document.getElementById(`query-${name}`),
);
let runCount = 0;

function formatCell(value) {
  return typeof value === "string" ? value : JSON.stringify(value);
}

async function fetchRows() {
  const resource = kind.value;
  if (resource === "sql") {
    const body = { query: text.value, to_block: "watermark" };
    const { columns, rows } = await fetchJson("v1/sql", { body, timeoutSeconds: TIMEOUT_SECONDS });
    return { headings: columns.map((column) => column.name), rows, note: "through the watermark" };
  }
  const path = `${getChainPath(chain.value, resource)}?${new URLSearchParams(text.value.trim())}`;
  const page = await fetchJson(path, { timeoutSeconds: TIMEOUT_SECONDS });
  return {
    headings: COLUMNS[resource],
    rows: page[resource].map((item) => COLUMNS[resource].map((name) => item[name])),
    note: `through block ${formatCount(page.to_block)}${page.next_cursor ? ", first page" : ""}`,
  };
}

async function runQuery() {
  const runNumber = ++runCount;
  const startTime = performance.now();
  Object.assign(summary, { textContent: "Running…", className: "muted" });
  result.replaceChildren();
  try {
    const { headings, rows, note } = await fetchRows();
    if (runNumber !== runCount) return;
    summary.textContent = `${formatCount(rows.length)} rows ${note}, ${formatCount(performance.now() - startTime)} ms`;
    result.replaceChildren(createTable(headings, rows.map((row) => row.map(formatCell)), ""));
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
