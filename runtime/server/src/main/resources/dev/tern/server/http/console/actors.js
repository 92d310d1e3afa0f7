import { amount, byId, duration, facts, html, hue, redraw, table, without } from "./dom.js";
import { spell } from "./keys.js";

const SHOWN = 7;
/** A copy that has never heard from its sequencer counts as stale since 1970. */
const NEVER_MS = 20 * 365 * 86_400_000;

/** An actor that is called from several regions is one row, with a bar for each region's share. */
export function showHottest(cluster, choose) {
  const actors = new Map();
  cluster.regions.forEach((region, index) => {
    for (const { type, key, node, callsPerSecond } of region.report?.hottest ?? []) {
      const actor = actors.get(`${type}/${key}`) ?? { type, key, rate: 0, shares: [] };
      actor.rate += callsPerSecond;
      actor.shares.push({ index, node, callsPerSecond });
      actors.set(`${type}/${key}`, actor);
    }
  });
  const hottest = [...actors.values()].sort((a, b) => b.rate - a.rate).slice(0, SHOWN);
  const rows = hottest.map(({ type, key, rate, shares }) => [
    html("button", { class: "key", "data-focus": `actor ${type}/${key}`, click: () => choose(type, key) }, html("span", { class: "quiet" }, `${type}/`), spell(key)),
    html("div", { class: "bar" }, shares.map((share) => drawShare(share, hottest[0].rate))),
    amount(rate),
  ]);
  const legend = cluster.regions.map(({ name }, index) => html("span", {}, html("i", { class: hue(index) }), name));
  redraw(
    "hottest",
    rows.length
      ? [table(["Actor", "Called from", "Calls/s"], rows), html("p", { class: "shares quiet" }, legend)]
      : [html("p", { class: "quiet" }, "No actor stands out.")],
  );
}

function drawShare({ index, node, callsPerSecond }, most) {
  const share = html("i", { class: hue(index), title: `${amount(callsPerSecond)} a second on ${node}` });
  share.style.width = `${(100 * callsPerSecond) / most}%`;
  return share;
}

export const heading = ({ type, key }) => html("h3", { class: "key" }, `${type}/${spell(key)}`);

export function showActor(actor) {
  const unseen = actor.regions.filter((region) => !region.sighting).map((region) => region.name);
  byId("actor").replaceChildren(
    heading(actor),
    facts({
      ...(actor.deleted && { State: "deleted" }),
      Owner: actor.owner ?? (unseen.length ? "unknown" : "none yet"),
      Version: actor.version ?? "–",
      "Pending updates": [html("span", {}, actor.pending), actor.instances === "MULTI" && without(unseen)],
      Generation: actor.owner ? actor.generation : "–",
      Shard: actor.shard,
    }),
    table(["Region", "Host", "Holds", "Version", "Pending"], actor.regions.map((region) => describe(actor, region))),
  );
}

function describeCopy({ staleMs }) {
  if (staleMs > NEVER_MS) return "copy, never up to date";
  return staleMs ? `copy, up to ${duration(staleMs)} stale` : "copy";
}

function describe(actor, { name, sighting }) {
  if (!sighting) return [name, html("span", { class: "bad" }, "out of sight"), "", "", ""];
  const { seat, copy } = sighting.dossier;
  const holds = [
    seat.resident && (actor.instances === "MULTI" ? "sequencer" : "the actor"),
    copy && describeCopy(copy),
  ].filter(Boolean);
  return [
    name,
    sighting.node,
    holds.join(" and ") || (seat.region ? "a pointer" : "nothing"),
    seat.resident ? seat.version : (copy?.version ?? ""),
    copy?.pending ? `${copy.pending}, for ${duration(copy.waitedMs)}` : (copy?.pending ?? ""),
  ];
}
