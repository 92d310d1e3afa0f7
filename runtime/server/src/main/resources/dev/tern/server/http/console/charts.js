import { amount, byId, duration, html, hue, isLive, svg, without } from "./dom.js";

const PERIOD_MS = 2000;
const WINDOW_MS = { least: 60_000, most: 300_000 };
const SIZE = { width: 300, height: 100 };

const sum = (values) => values.reduce((one, other) => one + other, 0);
const worst = (values) => Math.max(...values);

/** Each has a line for every region, and a headline that combines their latest values. */
const CHARTS = [
  { field: "callsPerSecond", title: "Calls a second", format: amount, combine: sum },
  { field: "p99Ms", title: "Latency, p99", format: duration, combine: worst },
  { field: "failuresPerSecond", title: "Refused a second", format: amount, combine: sum },
  { field: "commitP99Ms", title: "Commit time, p99", format: duration, combine: worst },
  { field: "backlog", title: "Tentative backlog", format: amount, combine: sum },
  { field: "confirmationP99Ms", title: "Confirmation lag, p99", format: duration, combine: worst },
];

/** By region and then time. Kept here, so that a region's past stays when it goes out of sight. */
const history = new Map();

export function remember(cluster) {
  for (const { name, report } of cluster.regions) {
    const points = history.get(name) ?? new Map();
    report?.history.forEach((point) => points.set(point.atMs, point));
    for (const atMs of points.keys()) if (atMs < cluster.nowMs - WINDOW_MS.most) points.delete(atMs);
    history.set(name, points);
  }
}

export function showCharts(cluster) {
  const series = cluster.regions.map(({ name }) => [...history.get(name).values()].sort((a, b) => a.atMs - b.atMs));
  const times = series.flat().map((point) => point.atMs);
  const endMs = times.length ? worst(times) : cluster.nowMs;
  const spanMs = Math.max(WINDOW_MS.least, endMs - Math.min(endMs, ...times));
  byId("charts").replaceChildren(...CHARTS.map((chart) => draw(chart, cluster.regions, series, endMs, spanMs)));
}

function draw({ field, title, format, combine }, regions, series, endMs, spanMs) {
  const top = roundUp(worst([1, ...series.flat().map((point) => point[field] ?? 0)]));
  // On a linear scale, one slow second would flatten a line of times for the next five minutes.
  const scale = format === duration ? Math.log1p : (value) => value;
  const x = (point) => SIZE.width * (1 - (endMs - point.atMs) / spanMs);
  const y = (point) => SIZE.height * (1 - scale(point[field]) / scale(top));
  const place = (point) => `${x(point).toFixed(1)} ${y(point).toFixed(1)}`;
  const latest = regions.map(({ report }) => report?.history.at(-1)?.[field]).filter((value) => value != null);
  const lines = series.map((points, index) =>
    svg("path", { class: hue(index), d: pathOf(points.filter((point) => point[field] != null), place) },
      svg("title", {}, regions[index].name)));
  return html(
    "section",
    { class: "chart", "data-field": field },
    html("h2", {}, title, html("output", {}, format(latest.length ? combine(latest) : null))),
    html("small", {}, format(top), format === duration && ", log scale"),
    svg("svg", { viewBox: `0 0 ${SIZE.width} ${SIZE.height}`, preserveAspectRatio: "none" }, lines),
    html("footer", {}, html("small", {}, `${duration(spanMs)} ago`), without(unheard(regions)), html("small", {}, "now")),
  );
}

/** The regions and nodes that the latest values lack. */
const unheard = (regions) =>
  regions.filter(isLive).flatMap(({ name, report }) =>
    report ? report.nodes.filter((node) => node.state === "SILENT").map((node) => node.name) : [name]);

/** The line breaks where nothing was measured. A lone point shows as a dot. */
const pathOf = (points, place) =>
  points
    .map((point, at) => (point.atMs - points[at - 1]?.atMs <= PERIOD_MS ? `L${place(point)}` : `M${place(point)}h0`))
    .join("");

function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 1.5, 2, 3, 5, 7.5, 10].find((step) => step * power >= value);
}
