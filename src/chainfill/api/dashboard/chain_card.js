import { createElement, createTable, fetchJson, formatCount, formatTime, getChainPath, updateChildren } from "./common.js";

const LISTED_REORG_COUNT = 4;
const LAST_ERROR_SECONDS = 3600;
const LIMIT_UNITS = { max_range: "blocks", max_results: "logs", max_addresses: "addresses", max_topics: "topics", max_batch_size: "calls a batch" };
const ENDPOINT_COUNTS = {
  "Budget/s": "requests_per_second",
  Calls: "call_count",
  Refused: "refused_count",
  Errors: "error_count",
  Omissions: "omission_count",
  "Checked block": "checked_block",
};

/** Only a `fraction` of 1 gives 100%. */
function formatPercent(fraction) {
  return `${(fraction < 1 ? Math.min(99.9, 100 * fraction) : 100).toFixed(1)}%`;
}

function formatDuration(seconds) {
  if (seconds === null) return "–";
  if (seconds < 90) return `${Math.ceil(seconds)} s`;
  return seconds < 5400 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

function createFigures(status) {
  const figures = {
    Watermark: formatCount(status.watermark),
    Finalized: formatCount(status.finalized_block),
    Rechecked: formatCount(status.rechecked_block),
    Proven: formatCount(status.proven_block),
    "Discovery frontier": formatCount(status.discovery_frontier),
    ...(status.transaction_frontier !== null && { "Transaction fields": formatCount(status.transaction_frontier) }),
    ...(status.call_frontier !== null && { Calls: formatCount(status.call_frontier) }),
    Head: formatCount(status.head_block),
    "Saved events": formatCount(status.saved_event_count),
    Children: formatCount(status.child_count),
    "Events a second": formatCount(status.events_per_second),
    ETA: status.state === "backfilling" ? formatDuration(status.estimated_seconds_left) : "–",
  };
  return Object.entries(figures).map(([label, value]) => {
    const figure = createElement("div");
    figure.append(createElement("dt", label), createElement("dd", value));
    return figure;
  });
}

function drawChunkMap(card, status, activity) {
  const firstBlock = status.start_block;
  const lastBlock = Math.min(status.head_block ?? firstBlock, status.end_block ?? Infinity);
  const getPercent = (block) =>
    Math.min(100, Math.max(0, (100 * (block - firstBlock)) / Math.max(1, lastBlock + 1 - firstBlock)));
  const createSpan = (className, first, last, title) => {
    const span = createElement("div", "", className);
    span.style.left = `${getPercent(first)}%`;
    span.style.width = `${getPercent(last + 1) - getPercent(first)}%`;
    span.title = title ?? `${className}: ${formatCount(first)} to ${formatCount(last)}`;
    return span;
  };
  const markers = Object.entries({ frontier: status.discovery_frontier, watermark: status.watermark });
  const map = card.querySelector(".map");
  map.ariaLabel = `${formatPercent(status.saved_fraction)} of the work is saved`;
  updateChildren(map, [
    ...activity.in_flight_ranges.map(([first, last]) => createSpan("in-flight", first, last)),
    ...activity.saved_ranges.map(([first, last]) => createSpan("saved", first, last)),
    ...markers
      .filter(([, block]) => block !== null)
      .map(([name, block]) => createSpan(name, block + 1, block, `${name}: ${formatCount(block)}`)),
  ]);
  const [startLabel, endLabel] = card.querySelectorAll(".axis > span");
  startLabel.textContent = `block ${formatCount(firstBlock)}`;
  endLabel.textContent = `${lastBlock === status.end_block ? "end" : "head"} ${formatCount(lastBlock)}`;
}

function formatLimits(limits) {
  const texts = Object.entries(LIMIT_UNITS)
    .filter(([name]) => limits[name])
    .map(([name, unit]) => `${formatCount(limits[name])} ${unit}`);
  if (limits.history_start) texts.push(`history from block ${formatCount(limits.history_start)}`);
  return texts.join("; ") || "–";
}

function createEndpointTable(endpoints) {
  const rows = endpoints.map((endpoint) => [
    endpoint.label,
    endpoint.is_healthy ? "healthy" : createElement("td", endpoint.last_error ?? "unhealthy", "failed wrapped"),
    ...Object.values(ENDPOINT_COUNTS).map((name) => formatCount(endpoint[name])),
    createElement("td", formatLimits(endpoint.limits), "wrapped"),
  ]);
  const headings = ["Endpoint", "Health", ...Object.keys(ENDPOINT_COUNTS), "Learned limits"];
  return createTable(headings, rows, "No leader has reported on them.");
}

function createReorgTable(rollbacks) {
  const rows = rollbacks.slice(0, LISTED_REORG_COUNT).map((rollback) => [
    formatTime(rollback.unix_time),
    formatCount(rollback.ancestor_block),
    formatCount(rollback.depth),
    createElement("td", rollback.reason, "wrapped"),
  ]);
  return createTable(["Time", "Ancestor", "Depth", "Reason"], rows, "None.");
}

/** The response lists every declared address, so it is requested only while the table is open. */
export async function refreshSources(card, chain) {
  if (!card.querySelector("details").open) return;
  const { sources } = await fetchJson(getChainPath(chain, "sources"));
  const rows = sources.map((source) => [
    source.name + (source.pending ? " (new config)" : ""),
    ...[source.start_block, source.watermark, source.saved_event_count].map(formatCount),
    source.factories.map((factory) => `${factory.source}.${factory.event}`).join(", ") || "–",
    createElement("td", source.events.map((event) => event.name).join(", "), "wrapped"),
  ]);
  const headings = ["Source", "Start", "Watermark", "Saved events", "Created by", "Events"];
  updateChildren(card.querySelector(".sources"), [createTable(headings, rows, "None.")]);
}

export function createChainCard() {
  return document.getElementById("chain-template").content.firstElementChild.cloneNode(true);
}

/** The indexer has corrected the error by itself, so it is shown for an hour or until it is dismissed. */
function showLastError(card, { chain, last_error: reason, last_error_time: unixTime }) {
  const notice = card.querySelector(".last-error");
  const storageKey = `dismissedError/${chain}`;
  const isRecent = reason !== null && Date.now() / 1000 - unixTime < LAST_ERROR_SECONDS;
  notice.hidden = !isRecent || sessionStorage.getItem(storageKey) === String(unixTime);
  if (notice.hidden) return;
  updateChildren(notice.firstElementChild, [createElement("span", `Last error, ${formatTime(unixTime)}: ${reason}`)]);
  notice.querySelector("button").onclick = () => {
    sessionStorage.setItem(storageKey, unixTime);
    notice.hidden = true;
  };
}

export function markStateUnknown(card) {
  Object.assign(card.querySelector(".state"), { textContent: "unknown", className: "state unknown" });
}

/** Some reads are refused although the events are complete. */
export function hasIncompleteTables(status) {
  return Boolean(status.derived_stall_reason || status.derived_warning) || status.views.some(({ error }) => error);
}

export function updateChainCard(card, status, activity, leader) {
  card.querySelector("h2").textContent = status.chain;
  const isIncomplete = status.state === "backfilling" || (status.state === "stalled" && status.saved_fraction < 1);
  const percent = isIncomplete ? ` ${formatPercent(Math.min(status.saved_fraction, 0.999))}` : "";
  const viewErrors = status.views.filter(({ error }) => error).map(({ name, error }) => `View ${name}: ${error}`);
  const stateClass = status.state !== "stalled" && hasIncompleteTables(status) ? "incomplete" : status.state;
  Object.assign(card.querySelector(".state"), { textContent: status.state + percent, className: `state ${stateClass}` });
  const isChanging = status.config_version && status.pending_config_version;
  card.querySelector(".identity").textContent =
    `chain id ${status.chain_id}, replication factor ${status.replication_factor}` +
    (leader ? `, leader ${leader.node}` : "") +
    (isChanging ? ", backfilling a config change" : "") +
    (status.assurance_warning ? `. ${status.assurance_warning}` : "");
  const warnings = ["finality", "verification", "portal", "derived", "config"].map((name) => status[`${name}_warning`]);
  const problem = [status.stall_reason, status.derived_stall_reason, ...viewErrors, ...warnings, ...status.source_warnings].filter(Boolean).join("\n");
  Object.assign(card.querySelector(".alert"), { textContent: problem, hidden: !problem });
  showLastError(card, status);
  updateChildren(card.querySelector(".figures"), createFigures(status));
  drawChunkMap(card, status, activity);
  updateChildren(card.querySelector(".endpoints"), [createEndpointTable(activity.endpoints)]);
  updateChildren(card.querySelector(".reorgs"), [createReorgTable(activity.rollbacks)]);
}
