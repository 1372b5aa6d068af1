import { createChainCard, refreshSources, updateChainCard } from "./chain_card.js";
import { ApiError, createElement, fetchJson, formatQuantity, getChainPath, updateChildren } from "./common.js";
import { showQueryBox } from "./query_box.js";

const REFRESH_INTERVAL_MS = 1000;
const MAX_LISTED_NODE_COUNT = 5;

const connection = document.getElementById("connection");
const keyForm = document.getElementById("key-form");
const cards = new Map();

function createWorkerItems(nodes) {
  const texts = nodes.map(([node, count]) => `${node}: ${formatQuantity(count, "worker")}`);
  if (nodes.length === 0) return [createElement("li", "no workers", "failed")];
  if (nodes.length <= MAX_LISTED_NODE_COUNT) return texts.map((text) => createElement("li", text));
  const workerCount = nodes.reduce((sum, [, count]) => sum + count, 0);
  const item = createElement("li", `${formatCount(workerCount)} workers on ${nodes.length} nodes`);
  return [Object.assign(item, { title: texts.join("\n") })];
}

function showCluster({ leader, worker_counts: workerCounts, replicas }) {
  const items = [createElement("li", leader ? `leader ${leader}` : "no leader", leader ? "" : "failed")];
  if (leader) items.push(...createWorkerItems(Object.entries(workerCounts).sort()));
  for (const [role, members] of Map.groupBy(replicas, (replica) => replica.role)) {
    const failed = members.filter((member) => !member.healthy).map((member) => member.address);
    const text = `${role} ${members.length - failed.length}/${members.length}`;
    items.push(failed.length ? createElement("li", `${text}, down: ${failed.join(", ")}`, "failed") : createElement("li", text));
  }
  updateChildren(document.getElementById("cluster"), items);
}

async function refreshPage() {
  const [{ chains }, cluster] = await Promise.all([fetchJson("v1/chains"), fetchJson("v1/cluster")]);
  const activities = await Promise.all(chains.map(({ chain }) => fetchJson(getChainPath(chain, "activity"))));
  const names = chains.map(({ chain }) => chain);
  if (names.join() !== [...cards.keys()].join()) {
    cards.clear();
    for (const name of names) cards.set(name, createChainCard());
    document.getElementById("chains").replaceChildren(...cards.values());
  }
  chains.forEach((status, index) => updateChainCard(cards.get(status.chain), status, activities[index]));
  showCluster(cluster);
  showQueryBox(names);
  await Promise.all(names.map((name) => refreshSources(cards.get(name), name)));
}

function showFailure(error) {
  connection.hidden = !error;
  connection.textContent = error instanceof ApiError ? error.message : "The server does not answer. Retrying.";
  document.body.classList.toggle("disconnected", Boolean(error));
  keyForm.hidden = error?.code !== "unauthorized";
}

keyForm.addEventListener("submit", (event) => {
  event.preventDefault();
  // A header cannot hold other characters, and no key has them.
  sessionStorage.setItem("apiKey", document.getElementById("key").value.replace(/[^!-~]/g, ""));
});

for (;;) {
  if (!document.hidden) await refreshPage().then(() => showFailure(null), showFailure);
  await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
}
