// Everything that the cluster says reaches the page through here, as text and never as markup:
// an actor's key is whatever some caller chose.

export const byId = (id) => document.getElementById(id);

export const html = (tag, attributes, ...children) =>
  fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name, value);
    else element.setAttribute(name, value);
  }
  element.append(...children.flat().filter((child) => child != null && child !== false));
  return element;
}

/** What the pointer is held down on. Were it replaced, there would be no click. */
let pressed = null;
addEventListener("pointerdown", (event) => (pressed = event.target));
for (const end of ["pointerup", "pointercancel", "contextmenu"]) addEventListener(end, () => (pressed = null));

/** Replaces an element's children. The focus passes to the one with the same `data-focus`. */
export function redraw(id, children) {
  if (byId(id).contains(pressed)) return;
  const focus = byId(id).contains(document.activeElement) && document.activeElement.dataset.focus;
  byId(id).replaceChildren(...children);
  [...byId(id).querySelectorAll("[data-focus]")].find((it) => it.dataset.focus === focus)?.focus({ preventScroll: true });
}

export const table = (headings, rows) =>
  html(
    "table",
    {},
    html("tr", {}, headings.map((heading) => html("th", {}, heading))),
    rows.map((cells) => html("tr", {}, cells.map((cell) => html("td", {}, cell)))),
  );

/** Pairs of a name and a value, side by side. */
export const facts = (pairs) =>
  html("dl", {}, Object.entries(pairs).map(([name, value]) =>
    html("div", {}, html("dt", {}, name), html("dd", {}, value))));

const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const amount = (value) => (value == null ? "–" : compact.format(value));

export function duration(ms) {
  if (ms == null) return "–";
  if (ms < 1000) return `${+ms.toFixed(ms < 10 ? 1 : 0)} ms`;
  return ms < 120_000 ? `${+(ms / 1000).toFixed(ms < 10_000 ? 1 : 0)} s` : `${Math.round(ms / 60_000)} min`;
}

/** Says what a total lacks, if anything. */
export const without = (names) =>
  names.length > 0 &&
  html("small", { class: "bad" }, ` without ${names.slice(0, 3).join(", ")}${names.length > 3 ? ` and ${names.length - 3} more` : ""}`);

/** Whether a region of the topology should be answering. */
export const isLive = (region) => region.standing === "ACTIVE" || region.standing === "LEAVING";

export const words = (constant) => constant.toLowerCase().replaceAll("_", " ");

/** The class that gives a region its colour, by its place in the topology. */
export const hue = (index) => `hue-${index % 8}`;
