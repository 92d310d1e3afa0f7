import { amount, byId, duration, facts, html, hue, redraw, table, words } from "./dom.js";

/** A larger region is drawn as a field of squares, in which only the ailing nodes are named. */
const MOST_NAMED = 9;

let chosen;

export function showNodes(cluster) {
  const choose = (name) => {
    chosen = name === chosen ? undefined : name;
    showNodes(cluster);
  };
  redraw("nodes", cluster.regions.map((region, index) => drawRegion(region, index, choose)));
  const node = cluster.regions.flatMap((region) => region.report?.nodes ?? []).find((it) => it.name === chosen);
  byId("node-detail").replaceChildren(...(node ? drawDetail(node) : []));
}

function drawRegion({ name, report, standby }, index, choose) {
  const nodes = report?.nodes ?? [];
  const small = nodes.length > MOST_NAMED;
  const ailing = nodes.filter((node) => node.state !== "READY").slice(0, MOST_NAMED);
  const busiest = Math.max(1, ...nodes.map(rateOf));
  const button = (node, kind, ...content) =>
    html("button", {
      class: `${kind} ${node.state.toLowerCase()}`,
      title: `${node.name}: ${summary(node)}`,
      "data-focus": `${kind.split(" ")[0]} ${node.name}`,
      "aria-pressed": node.name === chosen,
      click: () => choose(node.name),
    }, content);
  const square = (node) => button(node, `square load-${Math.round((3 * rateOf(node)) / busiest)}`);
  const named = (node) => button(node, "node", html("b", {}, node.name), html("span", {}, summary(node)));
  return html(
    "div",
    { class: `fleet ${hue(index)}` },
    html("h3", {}, name),
    !report && html("p", { class: "quiet" }, "Out of sight from here"),
    (standby.region || standby.site) && html("p", { class: "quiet" }, describeStandby(standby, report?.shipping)),
    small && html("div", { class: "squares" }, nodes.map(square)),
    (small ? ailing : nodes).map(named),
  );
}

function describeStandby({ phase, region, site }, shipping) {
  const where = site ? `Runs on the machines of ${site}. ` : "";
  if (!region) return `${where}No standby`;
  const state = phase === "READY" && shipping ? `${duration(shipping.standbyLagMs)} behind` : words(phase);
  return `${where}Standby in ${region}: ${state}`;
}

const rateOf = (node) => node.latest?.callsPerSecond ?? 0;

const summary = (node) =>
  node.state === "READY" ? `${amount(node.latest?.callsPerSecond)}/s · ${duration(node.latest?.p99Ms)}` : words(node.state);

function drawDetail(node) {
  if (node.state === "SILENT") return [html("p", { class: "bad" }, `${node.name} does not answer.`)];
  return [
    facts({
      Node: node.name,
      Zone: node.zone,
      Shards: node.shards,
      "Actors at rest": amount(node.actors),
      "Calls a second": amount(node.latest?.callsPerSecond),
      "Latency, p50": duration(node.latest?.p50Ms),
      "Latency, p99": duration(node.latest?.p99Ms),
      Backlog: amount(node.latest?.backlog),
    }),
    ...node.waitingFor.map((reason) => html("p", { class: "bad" }, reason)),
    table(
      ["Replica", "Phase", "Applied index", ""],
      node.replicas.map((it) => [it.group, words(it.phase), it.appliedIndex, it.detail]),
    ),
  ];
}
