// Holds what the change feed gave against what callers were told, and against the ledgers' last lists.

import { highestBefore, quote, seconds } from "./history.mjs";

/**
 * @typedef {import("./history.mjs").History} History
 * @typedef {import("./tally.mjs").Tally} Tally
 * @typedef {{ key: string, version: number, digest?: number }} Change
 * @typedef {{ start: number, end: number, round: number, caughtUp: boolean, changes: Change[] }} Batch
 */

/** A region that has joined counts only once the others have heard of it. */
const JOIN_HEARD_MS = 5000;

/** @type {(history: History, tally: Tally) => void} */
export function checkFeed(history, tally) {
  for (const { caughtUp } of history.all("feed-end")) {
    tally.check("R108", caughtUp, () => ["it never caught up", `its last failure was ${JSON.stringify(history.all("feed-failure").at(-1))}`]);
  }
  /** @type {Batch[]} */
  const batches = history.all("feed");
  const wentBack = history.faults.some((/** @type {{ kind: string }} */ it) => it.kind === "loss");
  const told = [...history.byActor].filter(([actor]) => actor.startsWith("Ledger/") && history.orders.has(actor))
    .map(([actor, events]) => ({ actor, before: highestBefore(events.filter((/** @type {{ final?: boolean }} */ it) => it.final || !wentBack)) }));
  /** @type {Map<string, number>} */
  const given = new Map();
  for (const { start, end, round, caughtUp, changes } of batches) {
    const versionOf = (/** @type {string} */ actor) => given.get(`${round} ${actor}`) ?? 0;
    for (const { key, version, digest } of changes) {
      const actor = `Ledger/${key}`;
      const tell = () => `${actor} v${version} at ${seconds(end)}, in round ${round}`;
      tally.check("R108", version >= versionOf(actor), () => ["a version fell", `${tell()}, after v${versionOf(actor)}`]);
      given.set(`${round} ${actor}`, version);
      const order = history.orders.get(actor);
      const mayBeUndone = wentBack && round !== batches.at(-1)?.round;
      if (order && !mayBeUndone) tally.check("R108", order.digests[version] === digest, () => ["a state that is not in the last list", tell()]);
    }
    if (!caughtUp || history.faultsIn(start - JOIN_HEARD_MS, end).some((/** @type {{ kind: string }} */ it) => it.kind === "join")) continue;
    for (const { actor, before } of told) {
      const earlier = before(start);
      if (earlier) tally.check("R108", versionOf(actor) >= earlier.version, () => ["a change is missing", `caught up at ${seconds(start)} with v${versionOf(actor)}, after ${quote(earlier)}`]);
    }
  }
}
