import { heading, showActor, showHottest } from "./actors.js";
import { remember, showCharts } from "./charts.js";
import { byId, html } from "./dom.js";
import { spell, unspell } from "./keys.js";
import { showMap } from "./map.js";
import { showNodes } from "./nodes.js";
import { stateOf } from "./state.js";

const REFRESH_MS = 2000;
const HISTORY_S = 300;

/** When each region last reported, so that only what is missing of its history is asked for. */
const heardAtMs = new Map();
/** The actor that is looked up, and how far the page has got with it. */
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
  fields.key.value = spell(key);
  inspected = { type, key };
  byId("actor").replaceChildren(heading(inspected), html("p", { class: "quiet" }, "Asking the regions…"));
  for (const id of ["state", "state-time"]) byId(id).textContent = "";
  void inspect();
  void readState(inspected);
}

/** A browser would take the keys "." and ".." out of a path. */
const nameOf = ({ type, key }) => `${encodeURIComponent(type)}?key=${encodeURIComponent(key)}`;

async function readState(asked) {
  const { version } = asked;
  asked.again = "never";
  const { text, again } = await ask(`v1/admin/actors/${nameOf(asked)}`)
    .then(stateOf)
    .catch((failure) => ({ text: failure.message, again: "soon" }));
  if (asked !== inspected) return;
  Object.assign(asked, { again, readVersion: version });
  byId("state").textContent = text;
  byId("state-time").textContent = `Read at ${new Date().toLocaleTimeString()}`;
}

async function inspect() {
  const asked = inspected;
  if (!asked || asked.inspecting) return;
  asked.inspecting = true;
  try {
    const actor = await get(`v1/inspect/${nameOf(asked)}`);
    if (asked !== inspected) return;
    showActor(actor);
    asked.version = actor.version;
    if (asked.again === "soon" || (asked.again === "on change" && asked.readVersion !== actor.version)) void readState(asked);
  } catch (failure) {
    if (asked === inspected) byId("actor").replaceChildren(heading(asked), html("p", { class: "bad" }, failure.message));
  } finally {
    asked.inspecting = false;
  }
}

byId("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  choose(event.target.elements.type.value, unspell(event.target.elements.key.value));
});
void refresh(HISTORY_S);
