// Checks abandoned tasks, dated calls, replaced regions, the updates that were due by a time, and what `tern status` said.

import { quote, seconds } from "./history.mjs";

/**
 * @typedef {import("./history.mjs").History} History
 * @typedef {import("./tally.mjs").Tally} Tally
 */

/** That a node is down does not say that its group lacks a replica. Each of these does, or says worse. */
const STORE_PROBLEMS = new Set(["TernReplicaMissing", "TernStoreHasNoLeader", "TernRegionUnreachable"]);

/** @type {(problems: { runbook: string }[]) => boolean} */
export const storeIsWell = (problems) => !problems.some(({ runbook }) => STORE_PROBLEMS.has(runbook));

/** @type {(history: History, tally: Tally) => void} */
export function checkDuties(history, tally) {
  for (const update of history.updates.values()) {
    const { call, confirmed, answers } = update;
    if (call.date !== undefined) checkDated(history, tally, update);
    if (call.due) tally.check(call.due.line, confirmed?.end <= call.due.by, () => ["late", `due by ${seconds(call.due.by)}, but ${quote(confirmed ?? answers.at(-1))}`]);
  }
  for (const progress of history.all("abandoned")) checkAbandoned(history, tally, progress);
  for (const { region, at } of history.all("replaced")) {
    for (const call of history.calls.filter((/** @type {{ region: string, update?: number, start: number, status: string }} */ it) => it.region === region && it.update && it.start > at && it.status !== "unreached")) {
      tally.check("R89", call.status !== "confirmed", () => ["the old region confirmed", `${quote(call)}, though it was replaced at ${seconds(at)}`]);
    }
  }
  for (const { node, at, lacking, problems } of history.all("status")) {
    const well = storeIsWell(problems);
    tally.check("R92", well !== lacking, () => `${node} at ${seconds(at)}: ${well ? "the store is called well, though a replica is missing" : "the store is not called well, though all are back"}`);
  }
}

/**
 * Only a task that had begun, and had not ended when its caller left, is a case.
 * @type {(history: History, tally: Tally, progress: { task: number, times: number[], at: number }) => void}
 */
function checkAbandoned(history, tally, { task, times, at }) {
  const { call } = history.updates.get(task) ?? {};
  if (call.status === "confirmed" || !times.some((count) => count > 0)) return;
  tally.check("R87", times.every((count) => count === 1), () => `${quote(call)}, and by ${seconds(at)} its updates were applied ${times.join(", ")} times`);
}

/** @type {(history: History, tally: Tally, update: NonNullable<ReturnType<History["updates"]["get"]>>) => void} */
function checkDated(history, tally, update) {
  const { call, attempts, confirmed } = update;
  const [times = 0] = history.timesApplied(update);
  const holds = call.minutesAgo < -5 ? times === 0 && attempts.some((/** @type {{ status: string }} */ it) => it.status === "invalid") : times <= 1 && (call.minutesAgo > 15 || confirmed !== undefined);
  tally.check("R88", holds, () => `dated ${call.minutesAgo} minutes ago, applied ${times} times, and ${quote(update.answers.at(-1))}`);
}
