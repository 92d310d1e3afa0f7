// Holds each tavern's diary against the times at which its players watched.

import { actorOf, groupBy, seconds } from "./history.mjs";

/**
 * @typedef {import("./history.mjs").History} History
 * @typedef {import("./tally.mjs").Tally} Tally
 * @typedef {{ type: string, key: string, player: number, node: string, start: number, end: number, askedMs: number, shownMs?: number, aliveMs: number, closedMs: number }} Visit
 * @typedef {{ what: string, atMs: number }} Turn
 */

const [LEAVES_FROM_MS, LEAVES_BY_MS] = [7000, 12_000];
/** A watch may be given its first value before its actor hears of it. That has as long as any call. */
const ARRIVES_BY_MS = 2000;
/** As in service.mjs: so long after a fault, the cluster must serve again. */
const RECOVERY_MS = 8000;

/** @type {(history: History, tally: Tally) => void} */
export function checkPresence(history, tally) {
  for (const [who, visits] of groupBy(history.all("visit"), (/** @type {Visit} */ it) => `${it.player} in ${actorOf(it)}`)) {
    /** @type {{ what: string, id: number, other: string }[] | undefined} */
    const diary = history.diaries.get(actorOf(visits[0]));
    if (!diary) continue;
    const turns = diary.filter(({ id }) => id === visits[0].player).map(({ what, other }) => ({ what, atMs: Number(other) }));
    const byTurns = turns.length % 2 === 0 && turns.every(({ what }, i) => what === (i % 2 ? "left" : "joined"));
    tally.check("R122.a", byTurns, () => `${who}: ${turns.map(({ what }) => what).join(", ")}`);
    for (const visit of visits) checkVisit(history, tally, who, visit, turns);
    for (const left of turns.filter(({ what }) => what === "left")) checkLeft(history, tally, who, visits, left);
  }
}

/** @type {(history: History, tally: Tally, who: string, visit: Visit, turns: Turn[]) => void} */
function checkVisit(history, tally, who, { node, start, end, shownMs = Infinity, aliveMs }, turns) {
  const heardByMs = shownMs + ARRIVES_BY_MS;
  if (aliveMs < heardByMs) return;
  const span = `${who} watched at ${node} from ${seconds(start)} to ${seconds(end)}`;
  const early = turns.find(({ what, atMs }) => what === "left" && heardByMs <= atMs && atMs < aliveMs + LEAVES_FROM_MS);
  tally.check("R122.b", !early, () => [history.circumstances(start, end + LEAVES_FROM_MS), `${span}, and left ${seconds(Number(early?.atMs) - aliveMs)} after his last sign of life`]);
  if (history.faultsIn(start - RECOVERY_MS, end).length > 0) return;
  tally.check("R122.a", turns.filter(({ atMs }) => atMs <= aliveMs).at(-1)?.what === "joined", () => `${span}, and had not joined`);
}

/** @type {(history: History, tally: Tally, who: string, visits: Visit[], left: Turn) => void} */
function checkLeft(history, tally, who, visits, left) {
  const last = visits.filter(({ askedMs }) => askedMs <= left.atMs).at(-1);
  if (!last) return void tally.check("R122.a", false, () => `${who} left before he first watched`);
  const tookMs = left.atMs - last.closedMs;
  if (tookMs < 0 || history.faultsIn(last.end - RECOVERY_MS, last.end + tookMs).length > 0) return;
  tally.check("R122.c", tookMs <= LEAVES_BY_MS, () => `${who} stopped watching at ${seconds(last.end)}, and left ${seconds(tookMs)} later`);
}
