import { createTable, fetchJson, formatCount, formatQuantity, getChainPath } from "./common.js";

const DEFAULT_PARAMETERS = "order=desc&limit=10";
const COLUMNS = {
  events: ["block_number", "log_index", "finalized", "source", "event", "address", "args"],
  children: ["creation_block", "finalized", "source", "address", "parent", "args"],
};
const TIMEOUT_SECONDS = 120;
const QUERY_PRIORITY_MS = 5000;
// A larger table blocks the page for seconds.
const MAX_SHOWN_ROW_COUNT = 1000;

const ELEMENT_NAMES = ["kind", "chain", "end", "text", "next", "summary", "result", "dialog", "detail"];
const [kind, chain, toBlock, text, nextButton, summary, result, dialog, detail] = ELEMENT_NAMES.map((name) =>
  document.getElementById(`query-${name}`),
);
const allChains = new Option("All chains", "");
const drafts = { events: DEFAULT_PARAMETERS, children: DEFAULT_PARAMETERS, sql: "" };
let runningQuery = null;

/** The page does not refresh meanwhile, or it could use up a small quota before each attempt of the query. */
export function isQueryStarting() {
  return runningQuery !== null && performance.now() - runningQuery.startTime < QUERY_PRIORITY_MS;
}

function formatCell(value) {
  return typeof value === "string" ? value : JSON.stringify(value);
}

async function fetchSqlRows(signal) {
  const body = { query: text.value, to_block: toBlock.value, chain: chain.value || undefined };
  const { columns, rows, to_block: lastBlocks } = await fetchJson("v1/sql", { body, signal, timeoutSeconds: TIMEOUT_SECONDS });
  const headings = columns.map((column) => column.name);
  const keys = headings.map((name, index) => (headings.indexOf(name) < index ? `${name} (column ${index + 1})` : name));
  const getItem = (rowIndex) => Object.fromEntries(keys.map((name, index) => [name, rows[rowIndex][index]]));
  return { headings, rows, getItem, lastBlocks };
}

async function fetchPageRows(signal, chainName, resource, parameters, cursor) {
  if (cursor) parameters.set("cursor", cursor);
  const page = await fetchJson(`${getChainPath(chainName, resource)}?${parameters}`, { signal, timeoutSeconds: TIMEOUT_SECONDS });
  return {
    headings: COLUMNS[resource],
    rows: page[resource].map((item) => COLUMNS[resource].map((name) => item[name])),
    getItem: (rowIndex) => page[resource][rowIndex],
    lastBlocks: { [chainName]: page.to_block },
    fetchNextRows: page.next_cursor && ((nextSignal) => fetchPageRows(nextSignal, chainName, resource, parameters, page.next_cursor)),
  };
}

function showRows({ headings, rows, getItem, lastBlocks, fetchNextRows }, milliseconds) {
  const ranges = Object.entries(lastBlocks).map(([name, block]) => ` ${name} through block ${formatCount(block)},`);
  const shownRows = rows.slice(0, MAX_SHOWN_ROW_COUNT);
  summary.textContent =
    `${formatQuantity(rows.length, "row")},${ranges.join("")} ${formatCount(milliseconds)} ms.` +
    (shownRows.length < rows.length ? ` The first ${formatCount(shownRows.length)} are shown.` : "") +
    (rows.length ? " Click a row for all its fields." : "");
  result.replaceChildren(createTable(headings, shownRows.map((row) => row.map(formatCell)), ""));
  result.querySelectorAll("tbody tr").forEach((row, index) => {
    row.tabIndex = 0;
    row.onclick = (event) => {
      event.preventDefault();
      // Dragging over a hash to copy it also ends in a click.
      if (getSelection().type === "Range" && row.contains(getSelection().focusNode)) return;
      detail.textContent = JSON.stringify(getItem(index), null, 2);
      dialog.showModal();
    };
    row.onkeydown = (event) => void (event.key === "Enter" && row.onclick(event));
  });
  Object.assign(nextButton, { hidden: !fetchNextRows, onclick: () => runQuery(fetchNextRows) });
}

async function fetchFirstRows(signal) {
  if (kind.value === "sql") return fetchSqlRows(signal);
  const parameters = new URLSearchParams(text.value.trim());
  if ((parameters.get("format") ?? "json") !== "json") throw new Error("This box shows only JSON. Use chainfill export for other formats.");
  if (!parameters.has("to_block")) parameters.set("to_block", toBlock.value);
  return fetchPageRows(signal, chain.value, kind.value, parameters);
}

async function runQuery(fetchRows = fetchFirstRows) {
  runningQuery?.controller.abort();
  const { controller, startTime } = (runningQuery = { controller: new AbortController(), startTime: performance.now() });
  Object.assign(summary, { textContent: "Running…", className: "muted" });
  nextButton.hidden = true;
  const outcome = await fetchRows(controller.signal).catch((error) => error);
  if (controller.signal.aborted) return;
  runningQuery = null;
  if (outcome instanceof Error) {
    Object.assign(summary, { textContent: outcome.message, className: "alert" });
    result.replaceChildren();
  } else {
    showRows(outcome, performance.now() - startTime);
  }
  document.getElementById("query").scrollIntoView({ block: "nearest" });
}

function showDraft() {
  const isSql = kind.value === "sql";
  text.value = drafts[kind.value];
  text.placeholder = isSql ? "SQL; Ctrl+Enter runs it" : "source=NAME&address=0x…&args.NAME=VALUE";
  allChains.hidden = allChains.disabled = !isSql;
  if (!isSql && allChains.selected) chain.selectedIndex = 0;
}

async function showSqlExample() {
  if (kind.value !== "sql" || drafts.sql) return;
  const response = await fetchJson(getChainPath(chain.value || chain.options[0].value, "sources")).catch(() => null);
  // Without its chain's prefix, the table follows the chain selector.
  const table = response?.sources[0].events[0]?.table.split(".").at(-1);
  if (drafts.sql) return;
  drafts.sql = table ? `SELECT * FROM ${table} LIMIT 10` : "SHOW TABLES";
  if (kind.value === "sql") showDraft();
}

export function showQueryBox(chainNames) {
  if ([...chainNames, ""].join() !== [...chain.options].map((option) => option.value).join()) {
    const options = chainNames.map((name) => new Option(name, name, false, name === chain.value));
    chain.replaceChildren(...options, allChains);
  }
  document.getElementById("query").hidden = false;
}

showDraft();
kind.addEventListener("change", showDraft);
kind.addEventListener("change", showSqlExample);
text.addEventListener("input", () => (drafts[kind.value] = text.value));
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
