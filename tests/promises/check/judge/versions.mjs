// After a promotion or a restore versions leap, and only their last digits go on counting updates.

import { countIn } from "../digest.mjs";
import { actorOf, groupBy, quote } from "./history.mjs";

/** @typedef {import("./history.mjs").History["answers"][number]} Answer */

const VERSION_FIELDS = ["version", "ifVersion", "minVersion"];

/** @type {(event: Answer) => Answer} */
function counted(event) {
  const counts = VERSION_FIELDS.filter((name) => event[name] !== undefined).map((name) => [name, countIn(event[name])]);
  return { ...event, ...Object.fromEntries(counts), ...(event.changes && { changes: event.changes.map(counted) }) };
}

/**
 * The record with counts for versions, from when actors may first have gone back. Until then each must be a count already.
 * @type {(events: Answer[]) => Answer[]}
 */
export function withCounts(events) {
  const backFrom = Math.min(...events.filter((it) => it.kind === "loss" || it.event === "destroyed").map((it) => it.from));
  return events.map((it) => (it.event === "restored-call" || it.end >= backFrom ? counted(it) : it));
}

/**
 * Takes the versions as they were told, those that were later taken back too.
 * @type {(events: Answer[], tally: import("./tally.mjs").Tally) => void}
 */
export function checkVersions(events, tally) {
  const marks = events.filter((it) => it.status === "confirmed" && it.version !== undefined && it.result?.digest !== undefined);
  for (const [first, ...others] of groupBy(marks, (/** @type {Answer} */ it) => `${actorOf(it)} ${it.version}`).values()) {
    for (const other of others) {
      tally.check("R117", other.result.digest === first.result.digest, () => `${quote(other)} tells of another state than ${quote(first)}`);
    }
  }
}
