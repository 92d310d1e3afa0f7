// Checks what is left once a destroyed or cut-off region has been promoted.

import { actorOf, groupBy, isDecided, isMulti, quote, seconds } from "./history.mjs";
import { checkLetters } from "./letters.mjs";
import { Tally } from "./tally.mjs";

/**
 * @typedef {import("./history.mjs").History} History
 * @typedef {NonNullable<ReturnType<History["updates"]["get"]>>} Update
 * @typedef {History["answers"][number]} Answer
 * @typedef {{ region: string, nodes: string[], from: number, until: number }} Destruction Its nodes were killed, or cut off, between these times.
 */

const MAY_LOSE_MS = 500;
/** An answer that had left the region may reach its caller so much later. */
const IN_FLIGHT_MS = 500;
const NOT_APPLIED = new Set(["refused", "invalid", "unreached"]);

/** @type {(history: History, tally: Tally) => void} */
export function checkPromotions(history, tally) {
  /** @type {Destruction[]} */
  const [destruction] = history.all("destroyed");
  if (!destruction) return;
  // The other checks pass over an actor that was not read back.
  for (const [actor, reads] of groupBy(history.answers.filter((it) => it.final && it.view === "latest"), actorOf)) {
    tally.check("R101", history.orders.has(actor) || history.diaries.has(actor), () => ["an actor could not be read", quote(reads.at(-1))]);
  }
  for (const update of history.updates.values()) checkUpdate(history, tally, destruction, update);
  checkStates(history, tally, destruction);
  checkOldSite(history, tally, destruction);
  noteStakes(history, tally, destruction);

  const letters = new Tally();
  checkLetters(history, letters);
  tally.absorb("R102", letters, "after the promotion");
}

/**
 * Whether the promotion may take back what this answer said.
 * @type {(destruction: Destruction, answer: Answer) => boolean}
 */
function mayBeLost({ region, nodes, from, until }, answer) {
  if (answer.method === "appendSurviving" || answer.end <= from - MAY_LOSE_MS) return false;
  if (answer.region === region) return nodes.includes(answer.node);
  return !isMulti(answer) && !(answer.start > until) && answer.end < until + IN_FLIGHT_MS;
}

/** @type {(destruction: Destruction, answer: Answer) => string} */
const lineOf = ({ region }, answer) => (isMulti(answer) && answer.region !== region ? "R102" : "R101");

/** @type {(history: History, tally: Tally, destruction: Destruction, update: Update) => void} */
function checkUpdate(history, tally, destruction, update) {
  /** @type {{ call: Answer, answers: Answer[], attempts: Answer[] }} */
  const { call, answers, attempts } = update;
  /** @type {number[]} */
  const times = history.timesApplied(update);
  if (times.length === 0) return;
  const applied = times.some((count) => count > 0);
  tally.check("R102", times.every((count) => count <= 1 && count === times[0]), () => ["doubled or half lost", `${quote(call)} was applied ${times.join(", ")} times`]);
  for (const answer of answers.filter((it) => isDecided(it) && !mayBeLost(destruction, it))) {
    if (answer.status === "confirmed") tally.check(lineOf(destruction, answer), applied, () => [`${call.method} is lost`, `${quote(answer)}, and is lost`]);
    // The repeat of a key that was lost is a new call.
    else if (!answer.lost || attempts.length === 1) tally.check("R106", !applied, () => ["rejected, and applied", quote(answer)]);
  }
  if (attempts.every((it) => NOT_APPLIED.has(it.status))) tally.check("R106", !applied, () => ["refused, and applied", quote(call)]);
  if (update.tentative) tally.check("R106", answers.some(isDecided), () => ["no verdict", `${quote(update.tentative)}, and in the end ${quote(answers.at(-1))}`]);
}

/**
 * Each confirmed state that a result, a view or a push has shown must begin the actor's last list. So a loss is seen even if a repeat has applied the update again.
 * @type {(history: History, tally: Tally, destruction: Destruction) => void}
 */
function checkStates(history, tally, destruction) {
  for (const [actor, { digests }] of history.orders) {
    for (const answer of history.byActor.get(actor)) {
      const [length, digest] = answer.shown ? [answer.version, answer.shown.base] : answer.status === "confirmed" ? [answer.result?.length, answer.result?.digest] : [];
      if (digest === undefined || mayBeLost(destruction, answer)) continue;
      tally.check(lineOf(destruction, answer), digests[length] === digest, () => ["an order was taken back", `${quote(answer)}, but the list began otherwise in the end`]);
    }
  }
}

/**
 * Once the successor has confirmed an update, the old nodes confirm no new update, and no read of a latest state.
 * @type {(history: History, tally: Tally, destruction: Destruction) => void}
 */
function checkOldSite(history, tally, { nodes }) {
  const succeeded = Math.min(...history.answers.filter((it) => it.due?.line === "R103" && it.status === "confirmed").map((it) => it.end));
  for (const call of history.answers.filter((it) => nodes.includes(it.node) && it.status !== "unreached")) {
    const began = call.update ? history.updates.get(call.update)?.sent : call.start;
    if (began <= succeeded || (isMulti(call) && !call.update && call.view !== "latest")) continue;
    tally.check("R105", call.status !== "confirmed", () => ["the old site confirmed", `${quote(call)}, though its successor had at ${seconds(succeeded)}`]);
  }
}

/**
 * Says how much was at stake, since a run with nothing under way shows nothing.
 * @type {(history: History, tally: Tally, destruction: Destruction) => void}
 */
function noteStakes(history, tally, { from }) {
  const confirmed = [...history.updates.values()].filter((it) => it.confirmed);
  const lost = confirmed.filter((it) => history.timesApplied(it)[0] === 0);
  const oldestMs = Math.max(0, ...lost.map((it) => from - it.confirmed.end));
  tally.note("R101", `${lost.length} confirmed updates were lost, the oldest from ${oldestMs.toFixed(0)} ms before the end`);
  const late = (/** @type {string} */ method) => confirmed.filter((it) => it.call.method === method && it.sent < from && it.confirmed.end > from - MAY_LOSE_MS).length;
  tally.note("R101", `under way in the last 0.5 s, and confirmed: ${late("appendSurviving")} marked updates, ${late("send")} letters, ${late("trade")} trades, ${late("run")} tasks`);
  tally.check("R101", confirmed.some((it) => it.call.method === "appendSurviving" && it.confirmed.end < from), () => "no marked update was confirmed before the end");
}
