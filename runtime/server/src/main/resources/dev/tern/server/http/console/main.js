import { showActor, showHottest } from "./actors.js";
import { remember, showCharts } from "./charts.js";
import { byId, html } from "./dom.js";
import { showMap } from "./map.js";
import { showNodes } from "./nodes.js";
import { stateText } from "./state.js";

const REFRESH_MS = 2000;
const HISTORY_S = 300;

/** When each region last reported, so that only what is missing of its history is asked for. */
const heardAtMs = new Map();
let inspected;

function ask(path) {
  // Not relative to the page's URL: fetch refuses one that was opened with a password in it.
  const url = new URL(path, location.origin + location.pathname);
  return fetch(url, { signal: AbortSignal.timeout(8000) });
}

async function get(path) {
  const response = await ask(path);
  const body = await response.json();
  if (!response.ok) throw new Error(body.reason);
  return body;
}

async function refresh(seconds) {
  let gapMs = 0;
  try {
    const cluster = await get(`v1/cluster?seconds=${seconds}`);
    for (const { name } of cluster.regions.filter((region) => region.report)) {
      const missedMs = cluster.nowMs - (heardAtMs.get(name) ?? 0);
      if (missedMs > 1000 * seconds && seconds < HISTORY_S) gapMs = Math.max(gapMs, missedMs);
      heardAtMs.set(name, cluster.nowMs);
    }
    show(cluster);
  } catch (failure) {
    showVerdict("stale", `This node does not answer (${failure.message}). What is below is old; try another node.`);
  }
  void inspect();
  await nextTurn();
  void refresh(Math.min(HISTORY_S, 10 + Math.ceil(gapMs / 1000)));
}

/** A hidden tab asks for nothing, so a forgotten one costs the cluster nothing. */
async function nextTurn() {
  do await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
  while (document.hidden);
}

function show(cluster) {
  byId("vantage").textContent = `cluster ${cluster.cluster}, as seen from ${cluster.node}`;
  const nodes = cluster.regions.flatMap((region) => region.report?.nodes ?? []);
  const [gravest, ...others] = cluster.problems;
  if (gravest) {
    showVerdict(gravest.severity.toLowerCase(), gravest.text, others.map((it) => it.text));
  } else {
    showVerdict("well", `All is well: ${several(nodes.length, "node")} in ${several(cluster.regions.length, "region")}`);
  }
  const types = byId("lookup").elements.type;
  if (types.length !== cluster.actorTypes.length) {
    types.replaceChildren(...cluster.actorTypes.map((type) => html("option", {}, type)));
  }
  remember(cluster);
  showMap(cluster);
  showCharts(cluster);
  showNodes(cluster);
  showHottest(cluster, choose);
}

const several = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;

function showVerdict(level, headline, more = []) {
  document.body.className = level;
  document.title = level === "well" ? "Tern" : `⚠ ${headline}`;
  byId("verdict").replaceChildren(html("strong", {}, headline), ...more.map((it) => html("span", {}, it)));
}

function choose(type, key) {
  const fields = byId("lookup").elements;
  fields.type.value = type;
  fields.key.value = key;
  inspected = { type, key };
  void inspect();
  void readState(inspected);
}

/** A browser would take the keys "." and ".." out of a path. */
const nameOf = ({ type, key }) => `${encodeURIComponent(type)}?key=${encodeURIComponent(key)}`;

/** Once for each look-up, since a state may have megabytes. */
async function readState(asked) {
  byId("state").textContent = "";
  const text = await ask(`v1/admin/actors/${nameOf(asked)}`).then(stateText).catch((failure) => failure.message);
  if (asked === inspected) byId("state").textContent = text;
}

async function inspect() {
  const asked = inspected;
  if (!asked) return;
  try {
    const actor = await get(`v1/inspect/${nameOf(asked)}`);
    if (asked === inspected) showActor(actor);
  } catch (failure) {
    if (asked === inspected) byId("actor").replaceChildren(html("p", { class: "bad" }, failure.message));
  }
}

byId("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  choose(event.target.elements.type.value, event.target.elements.key.value);
});
void refresh(HISTORY_S);
