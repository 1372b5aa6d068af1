import { createChainCard, hasIncompleteTables, markStateUnknown, refreshSources, updateChainCard } from "./chain_card.js";
import { ApiError, createElement, fetchJson, formatQuantity, formatTime, sleep, updateChildren } from "./common.js";
import { isQueryStarting, showQueryBox } from "./query_box.js";

const REFRESH_SECONDS = 1;
// Queries take precedence over the refresh, but not for so long that an old state looks current.
const MAX_PAUSE_SECONDS = 8;
const MAX_LISTED_NODE_COUNT = 5;

const connection = document.getElementById("connection");
const keyForm = document.getElementById("key-form");
const keyInput = document.getElementById("key");
const changeKeyButton = document.getElementById("change-key");
const cards = new Map();
let refreshTime = null;
let attemptTime = 0;

function createWorkerItems(nodes) {
  const texts = nodes.map(([node, count]) => `${node}: ${formatQuantity(count, "worker")}`);
  if (nodes.length === 0) return [createElement("li", "no workers", "failed")];
  if (nodes.length <= MAX_LISTED_NODE_COUNT) return texts.map((text) => createElement("li", text));
  const workerCount = nodes.reduce((sum, [, count]) => sum + count, 0);
  const item = createElement("li", `${formatQuantity(workerCount, "worker")} on ${nodes.length} nodes`);
  return [Object.assign(item, { title: texts.join("\n") })];
}

function formatNames(names) {
  const omittedCount = names.length - MAX_LISTED_NODE_COUNT;
  return names.slice(0, MAX_LISTED_NODE_COUNT).join(", ") + (omittedCount > 0 ? ` and ${omittedCount} more` : "");
}

function showCluster(cluster, chains) {
  const { leader, under_replicated_segment_count: segmentCount } = cluster;
  const leaders = [...new Set(Object.values(cluster.chain_leaders).map(({ node }) => node))].sort();
  const leaderText = leaders.length > 1 ? `leaders ${formatNames(leaders)}` : `leader ${leader}`;
  const items = [createElement("li", leader ? leaderText : "no leader", leader ? "" : "failed")];
  const stalledChains = chains.filter(({ state }) => state === "stalled").map(({ chain }) => chain);
  if (stalledChains.length) items.push(createElement("li", `stalled: ${formatNames(stalledChains)}`, "failed"));
  const incompleteChains = chains.filter(hasIncompleteTables).map(({ chain }) => chain);
  if (incompleteChains.length) items.push(createElement("li", `incomplete tables: ${formatNames(incompleteChains)}`, "incomplete"));
  if (leader) items.push(...createWorkerItems(Object.entries(cluster.worker_counts).sort()));
  const lostNodes = Object.entries(cluster.lost_worker_nodes).map(([node, time]) => `${node} since ${formatTime(time)}`);
  if (lostNodes.length) items.push(createElement("li", `no workers on ${formatNames(lostNodes.sort())}`, "failed"));
  const etcdMembers = cluster.replicas.filter(({ role }) => role === "metadata");
  const hasQuorum = !etcdMembers.length || etcdMembers.some(({ healthy }) => healthy);
  const formatMembers = (members) => formatNames(members.map(({ node, address }) => (node ? `${node} (${address})` : address)));
  for (const [role, members] of Map.groupBy(cluster.replicas, (replica) => replica.role)) {
    const failed = members.filter((member) => !(hasQuorum ? member.healthy : member.reachable));
    const summary = hasQuorum
      ? `${role} ${members.length - failed.length}/${members.length}`
      : `${role} ${role === "metadata" ? "has no quorum" : "is not checked"}`;
    const names = failed.length ? `, ${hasQuorum ? "unhealthy:" : "no answer from"} ${formatMembers(failed)}` : "";
    items.push(createElement("li", summary + names, names || !hasQuorum ? "failed" : ""));
  }
  if (segmentCount && hasQuorum) items.push(createElement("li", formatQuantity(segmentCount, "under-replicated segment"), "failed"));
  updateChildren(document.getElementById("cluster"), items);
}

async function refreshPage() {
  const { chains, activities, cluster } = await fetchJson("v1/overview");
  refreshTime = Date.now() / 1000;
  const names = chains.map(({ chain }) => chain);
  if (names.join() !== [...cards.keys()].join()) {
    cards.clear();
    for (const name of names) cards.set(name, createChainCard());
    document.getElementById("chains").replaceChildren(...cards.values());
  }
  chains.forEach((status, index) => updateChainCard(cards.get(status.chain), status, activities[index], cluster.chain_leaders[status.chain]));
  showCluster(cluster, chains);
  showQueryBox(names);
  connection.hidden = true;
  document.body.classList.remove("disconnected");
  for (const [name, card] of cards) if (!isQueryStarting()) await refreshSources(card, name);
}

function showKeyForm() {
  if (!keyForm.hidden) return;
  keyForm.hidden = false;
  keyInput.focus();
}

function showFailure(error) {
  if (!(error instanceof ApiError)) reportError(error);
  connection.hidden = false;
  connection.textContent = error.message + (refreshTime ? ` The figures below are from ${formatTime(refreshTime)}.` : "");
  document.body.classList.add("disconnected");
  cards.forEach(markStateUnknown);
  if (error.code === "unauthorized") showKeyForm();
}

changeKeyButton.addEventListener("click", () => (keyForm.hidden ? showKeyForm() : (keyForm.hidden = true)));
keyForm.addEventListener("submit", (event) => {
  event.preventDefault();
  // A header cannot hold other characters, and no key has them.
  sessionStorage.setItem("apiKey", keyInput.value.replace(/[^!-~]/g, ""));
  keyForm.reset();
  keyForm.hidden = true;
});

for (;;) {
  const key = sessionStorage.getItem("apiKey");
  changeKeyButton.hidden = !key;
  if (!document.hidden && (!isQueryStarting() || performance.now() - attemptTime > 1000 * MAX_PAUSE_SECONDS)) {
    attemptTime = performance.now();
    await refreshPage().catch((error) => key === sessionStorage.getItem("apiKey") && showFailure(error));
  }
  await sleep(REFRESH_SECONDS);
}
