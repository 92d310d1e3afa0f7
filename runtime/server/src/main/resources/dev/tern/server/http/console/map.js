import { amount, byId, duration, hue, isLive, svg, words } from "./dom.js";

const CENTRE = { x: 260, y: 215 };
const RING = { x: 200, y: 165 };

export function showMap(cluster) {
  const count = cluster.regions.length;
  const radius = Math.min(46, 330 / count);
  const places = cluster.regions.map((region, index) => ({ region, index, ...placeOf(index, count) }));
  const live = places.filter((it) => isLive(it.region));
  const links = live.flatMap((from, at) => live.slice(at + 1).map((to) => linkBetween(from, to)));
  byId("map").replaceChildren(
    ...links.map(drawLine),
    ...links.filter((link) => link.label && count <= 8).map(drawLabel),
    ...places.map((place) => drawRegion(place, radius, links, cluster.region)),
  );
}

function placeOf(index, count) {
  if (count === 1) return CENTRE;
  const angle = (2 * Math.PI * index) / count - (count === 2 ? Math.PI : Math.PI / 2);
  return { x: CENTRE.x + RING.x * Math.cos(angle), y: CENTRE.y + RING.y * Math.sin(angle) };
}

/** A link is cut if either end says so, and unknown if neither end can be asked. */
function linkBetween(from, to) {
  const views = [[from, to], [to, from]]
    .map(([one, other]) => one.region.report?.links.find((link) => link.to === other.region.name))
    .filter(Boolean);
  const cut = views.find((view) => view.cut);
  if (cut) return { from, to, state: "cut", label: `✕ ${duration(cut.silenceMs)}` };
  const through = views.find((view) => view.through)?.through;
  if (through) return { from, to, state: "relayed", label: "relayed", hint: `through ${through}` };
  const measured = views.find((view) => view.roundTripMs >= 0);
  return { from, to, state: measured ? "whole" : "unknown", label: measured && duration(measured.roundTripMs) };
}

const drawLine = ({ from, to, state }) =>
  svg("line", { class: `link ${state}`, x1: from.x, y1: from.y, x2: to.x, y2: to.y });

function drawLabel({ from, to, state, label, hint }) {
  // Lines through the centre all meet there, so theirs are labelled off it.
  const central = Math.hypot((from.x + to.x) / 2 - CENTRE.x, (from.y + to.y) / 2 - CENTRE.y) < 1;
  const along = central && to.index - from.index > 1 ? 0.33 : 0.5;
  const [x, y] = [from.x + (to.x - from.x) * along, from.y + (to.y - from.y) * along];
  return svg(
    "g",
    { class: `label ${state}`, transform: `translate(${x} ${y})` },
    hint && svg("title", {}, hint),
    svg("rect", { x: -32, y: -10, width: 64, height: 20, rx: 10 }),
    svg("text", { y: 4 }, label),
  );
}

function drawRegion({ region, index, x, y }, radius, links, here) {
  const own = links.filter((link) => link.from.index === index || link.to.index === index);
  const severed = own.length > 0 && own.every((link) => link.state === "cut");
  const state = severed ? "severed" : region.report ? "" : "unseen";
  const nodes = region.report?.nodes;
  const ready = nodes?.filter((node) => node.state === "READY").length;
  const rate = region.report?.history.at(-1)?.callsPerSecond;
  const caption = region.standing !== "ACTIVE" ? words(region.standing)
    : severed ? "cut off" : nodes ? `${amount(rate)} calls/s` : "out of sight";
  return svg(
    "g",
    { class: `region ${hue(index)} ${state}`, "data-region": region.name, transform: `translate(${x} ${y})` },
    region.name === here && svg("circle", { class: "here", r: radius + 5 }, svg("title", {}, "You are here")),
    svg("circle", { r: radius }),
    svg("text", { class: "name", y: -7 }, region.name),
    svg("text", { y: 9 }, caption),
    nodes && svg("text", { y: 23, class: ready < nodes.length ? "short" : "" }, `${ready}/${nodes.length}${nodes.length < 10 ? " ready" : ""}`),
  );
}
