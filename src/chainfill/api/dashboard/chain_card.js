import { createElement, createTable, formatCount, updateChildren } from "./common.js";

const LISTED_REORG_COUNT = 4;

function formatDuration(seconds) {
  if (seconds === null) return "–";
  if (seconds < 90) return `${Math.ceil(seconds)} s`;
  return seconds < 5400 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

function createFigures(status) {
  const figures = {
    Watermark: formatCount(status.watermark),
    Finalized: formatCount(status.finalized_block),
    "Discovery frontier": formatCount(status.discovery_frontier),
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
  map.ariaLabel = `${(100 * status.saved_fraction).toFixed(1)}% of the blocks are saved`;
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

function createEndpointTable(endpoints) {
  const headings = ["Endpoint", "Health", "Budget/s", "Calls", "Refused", "Errors", "Max range", "Max results", "Max addresses"];
  const rows = endpoints.map((endpoint) => [
    endpoint.label,
    endpoint.is_healthy ? "healthy" : createElement("td", endpoint.last_error ?? "unhealthy", "failed"),
    ...[endpoint.requests_per_second, endpoint.call_count, endpoint.refused_count, endpoint.error_count].map(formatCount),
    ...["max_range", "max_results", "max_addresses"].map((name) => formatCount(endpoint.limits[name])),
  ]);
  return createTable(headings, rows, "No leader has reported on them.");
}

function createReorgTable(rollbacks) {
  const rows = rollbacks.slice(0, LISTED_REORG_COUNT).map((rollback) => [
    new Date(rollback.unix_time * 1000).toLocaleTimeString("en-GB"),
    formatCount(rollback.ancestor_block),
    formatCount(rollback.depth),
    rollback.reason,
  ]);
  return createTable(["Time", "Ancestor", "Depth", "Reason"], rows, "None.");
}

export function createChainCard() {
  return document.getElementById("chain-template").content.firstElementChild.cloneNode(true);
}

export function updateChainCard(card, status, activity) {
  card.querySelector("h2").textContent = status.chain;
  const percent = status.state === "backfilling" ? ` ${(100 * status.saved_fraction).toFixed(1)}%` : "";
  Object.assign(card.querySelector(".state"), { textContent: status.state + percent, className: `state ${status.state}` });
  const isChanging = status.config_version && status.pending_config_version;
  card.querySelector(".identity").textContent =
    `chain id ${status.chain_id}, replication factor ${status.replication_factor}` +
    (isChanging ? ", backfilling a config change" : "");
  const problem = status.stall_reason ?? (status.last_error && `Last error: ${status.last_error}`);
  Object.assign(card.querySelector(".alert"), { textContent: problem, hidden: !problem });
  updateChildren(card.querySelector(".figures"), createFigures(status));
  drawChunkMap(card, status, activity);
  updateChildren(card.querySelector(".endpoints"), [createEndpointTable(activity.endpoints)]);
  updateChildren(card.querySelector(".reorgs"), [createReorgTable(activity.rollbacks)]);
}
