import { InDoubt, type Reading, Tern } from "tern-client";
import { Festival } from "./actors.js";

type Scores = { [player: string]: number };

const KEEP_TRYING_MS = 10 * 60_000;
/** An answer that takes longer than this is worth telling the player of. */
const SLOW_MS = 2000;

const query = new URLSearchParams(location.search);
const player = query.get("player") ?? "Ana";
const regions: { name: string; nodes: string[] }[] = await (await fetch("regions.json")).json();
const asked = query.get("region") ?? "0";
const region = regions.find(({ name }) => name === asked) ?? regions[Number(asked) % regions.length];
if (!region) {
  element("#link").textContent = `There is no region ${asked}. Try ${regions.map(({ name }) => name).join(" or ")}.`;
  throw new Error(`there is no region ${asked}`);
}

let everConnected = false;

// The client repeats a catch under one key, so it counts once however long that takes.
const tern = new Tern({
  nodes: region.nodes,
  timeoutMs: KEEP_TRYING_MS,
  onConnection: (current) => drawLink(current?.node),
});
const festival = tern.actor(Festival, query.get("festival") ?? "midsummer");

// The tentative view has this region's catches at once. The confirmed one says which are saved.
let shown: Reading<Scores> | undefined;
let saved = new Map<string, number>();
festival.watching().scores((reading) => {
  shown = reading;
  drawScores();
});
festival.withView("confirmed").watching().scores((reading) => {
  saved = new Map(Object.entries(reading.result));
  drawScores();
});

/** The catches that leaving the page might lose. */
const unanswered = new Set<object>();
/** The catches that have long had no answer, and what the player is told when there are none. */
const overdue = new Set<object>();
let news = "";
addEventListener("beforeunload", (event) => unanswered.size > 0 && event.preventDefault());

void watchForStaleScores();
element("#who").textContent = `${player}, in ${region.name}`;
for (let age = 0; age < 8; age++) releaseLantern(age);
setInterval(() => document.hidden || releaseLantern(0), 1000);

function releaseLantern(ageS: number): void {
  const lantern = document.createElement("button");
  lantern.className = "lantern";
  lantern.ariaLabel = "Catch this lantern";
  lantern.style.left = `${6 + 82 * Math.random()}%`;
  lantern.style.animationDelay = `${-ageS}s`;
  lantern.onanimationend = () => lantern.remove();
  lantern.onclick = () => {
    lantern.disabled = true;
    void land(lantern);
  };
  element("#sky").append(lantern);
}

async function land(lantern: object): Promise<void> {
  unanswered.add(lantern);
  const slow = setTimeout(() => {
    overdue.add(lantern);
    drawHint();
  }, SLOW_MS);
  const answered = () => {
    clearTimeout(slow);
    unanswered.delete(lantern);
    overdue.delete(lantern);
    drawHint();
  };
  news = "";
  try {
    const caught = await festival.tentatively().catchLantern(player);
    // From here on the board shows it as on the way, unless it failed on this region's view.
    const warning = caught.objection && `That one will probably get away: ${caught.objection}`;
    news = warning || news;
    answered();
    await caught.verdict;
    if (news === warning) news = "";
    drawHint();
  } catch (failure) {
    // Any other failure says for certain that the catch was not counted.
    news =
      failure instanceof InDoubt
        ? "There is no telling whether that one counted. If it did, your score will show it."
        : `That one got away: ${(failure as Error).message}`;
    answered();
  }
}

/** A watch is just as silent when nobody scores as when the others are out of reach. */
async function watchForStaleScores(): Promise<void> {
  for (;;) {
    const slow = setTimeout(() => drawStale(true), SLOW_MS);
    const fresh = await festival.withView("latest").scores().then(() => true, () => false);
    clearTimeout(slow);
    drawStale(!fresh);
    await new Promise((resolve) => setTimeout(resolve, SLOW_MS));
  }
}

function drawStale(stale: boolean): void {
  element<HTMLElement>("#stale").hidden = !stale;
}

function drawHint(): void {
  const trying = `Still trying to land ${overdue.size === 1 ? "a catch" : `${overdue.size} catches`}…`;
  element("#hint").textContent = overdue.size > 0 ? trying : news || "Click a lantern to catch it.";
}

function drawScores(): void {
  const best = Object.entries(shown?.result ?? {}).sort(([, a], [, b]) => b - a);
  const rows = best.map(([name, score]) => {
    const row = element<HTMLTemplateElement>("#row").content.children[0]!.cloneNode(true) as Element;
    const pending = shown?.tentative ? score - (saved.get(name) ?? 0) : 0;
    row.classList.toggle("own", name === player);
    element(".name", row).textContent = name;
    element(".score", row).textContent = String(score);
    element(".pending", row).textContent = pending > 0 ? `${pending} on the way` : "";
    return row;
  });
  element("#scores").replaceChildren(...rows.filter((row, place) => place < 8 || row.matches(".own")));
}

function drawLink(node?: string): void {
  everConnected ||= node !== undefined;
  // A browser does not say why a socket failed.
  const trouble = everConnected ? "reconnecting…" : `No node answers. Is the cluster up, and does it allow ${location.origin}?`;
  element("#link").textContent = node ? `through ${new URL(node).host}` : trouble;
  element("#link").classList.toggle("up", node !== undefined);
}

function element<E extends Element>(selector: string, within: ParentNode = document): E {
  return within.querySelector(selector)!;
}
