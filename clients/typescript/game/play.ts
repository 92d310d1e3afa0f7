import { type Reading, Tern } from "tern-client";
import { Festival } from "./actors.js";

type Scores = { [player: string]: number };

const query = new URLSearchParams(location.search);
const player = query.get("player") ?? "Ana";
const regions: { name: string; nodes: string[] }[] = await (await fetch("regions.json")).json();
const region = regions[Number(query.get("region")) % regions.length]!;

const tern = new Tern({ nodes: region.nodes, onConnection: (current) => drawLink(current?.node) });
const festival = tern.actor(Festival, query.get("festival") ?? "midsummer");

// The tentative view has this region's catches at once. The confirmed one says which are saved.
let shown: Reading<Scores> | undefined;
let saved: Scores = {};
festival.watching().scores((reading) => {
  shown = reading;
  drawScores();
});
festival.withView("confirmed").watching().scores((reading) => {
  saved = reading.result;
  drawScores();
});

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
    festival.catchLantern(player).catch((failure: Error) => {
      element("#hint").textContent = `That one got away: ${failure.message}`;
    });
  };
  element("#sky").append(lantern);
}

function drawScores(): void {
  const best = Object.entries(shown?.result ?? {}).sort(([, a], [, b]) => b - a);
  const rows = best.map(([name, score]) => {
    const row = element<HTMLTemplateElement>("#row").content.children[0]!.cloneNode(true) as Element;
    const pending = shown?.tentative ? score - (saved[name] ?? 0) : 0;
    row.classList.toggle("own", name === player);
    element(".name", row).textContent = name;
    element(".score", row).textContent = String(score);
    element(".pending", row).textContent = pending > 0 ? `${pending} on the way` : "";
    return row;
  });
  element("#scores").replaceChildren(...rows.filter((row, place) => place < 8 || row.matches(".own")));
}

function drawLink(node?: string): void {
  element("#link").textContent = node ? `through ${new URL(node).host}` : "reconnecting…";
  element("#link").classList.toggle("up", node !== undefined);
}

function element<E extends Element>(selector: string, within: ParentNode = document): E {
  return within.querySelector(selector)!;
}
