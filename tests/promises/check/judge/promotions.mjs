// Checks what is left once a destroyed region has been promoted.

import { actorOf, quote } from "./history.mjs";
import { checkLetters } from "./letters.mjs";
import { Tally } from "./tally.mjs";

/**
 * @typedef {import("./history.mjs").History} History
 * @typedef {NonNullable<ReturnType<History["updates"]["get"]>>} Update
 * @typedef {{ region: string, from: number, until: number }} Destruction
 */

const MAY_LOSE_MS = 500;
/** An answer that had left the region may reach its caller so much later. */
const IN_FLIGHT_MS = 500;

/** @type {(history: History, tally: Tally) => void} */
export function checkPromotions(history, tally) {
  /** @type {Destruction[]} */
  const [destruction] = history.all("destroyed");
  if (!destruction) return;
  const lost = [...history.updates.values()].filter((update) => checkUpdate(history, tally, destruction, update));
  const oldestMs = Math.max(0, ...lost.map((update) => destruction.from - update.confirmed.end));
  tally.note("R101", `${lost.length} confirmed updates were lost, the oldest from ${oldestMs.toFixed(0)} ms before the end`);

  const letters = new Tally();
  checkLetters(history, letters);
  tally.absorb("R102", letters, "after the promotion");
}

/**
 * Gives whether it was confirmed and is lost.
 * @type {(history: History, tally: Tally, destruction: Destruction, update: Update) => boolean}
 */
function checkUpdate(history, tally, { region, from, until }, update) {
  const { call, answers } = update;
  const times = history.timesApplied(update);
  if (times.length === 0) return false;
  tally.check("R102", times.every((count) => count <= 1 && count === times[0]), () => ["doubled or half lost", `${quote(call)} was applied ${times.join(", ")} times`]);
  const confirmations = answers.filter((/** @type {{ status: string }} */ it) => it.status === "confirmed");
  for (const answer of confirmations) {
    const mayBeLost = call.method !== "appendSurviving" && answer.end > from - MAY_LOSE_MS && answer.end < until + IN_FLIGHT_MS;
    if (!mayBeLost) tally.check("R101", times[0] > 0, () => [call.method, `${quote(answer)}, and is lost`]);
    const order = history.orders.get(actorOf(call));
    if (call.type === "Board" && answer.region !== region && answer.result) {
      tally.check("R102", order.digests[answer.result.length] === answer.result.digest, () => ["an order was taken back", `${quote(answer)}, but the list began otherwise in the end`]);
    }
  }
  return confirmations.length > 0 && times[0] === 0;
}
