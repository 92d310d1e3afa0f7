// Checks what Tern's Java and TypeScript clients told their users. Their calls are also judged as all others are.

import { isDecided, isMulti, quote, seconds } from "./history.mjs";

const LINE = { java: "R56", typescript: "R57" };
/** A Java client's deadline of 1.7 s leaves this much of the 2 s. */
const SLACK_MS = 300;

export function checkLibraries(history, tally) {
  for (const order of history.orders.values()) checkPlaces(history, tally, order);
  for (const call of history.calls.filter((it) => it.library)) {
    const stalledMs = history.all("recorder-stall").reduce((sum, it) => sum + Math.max(0, Math.min(call.end, it.until) - Math.max(call.start, it.from)), 0);
    const takenMs = call.end - call.start - stalledMs;
    tally.check(LINE[call.library], takenMs <= call.deadlineMs + SLACK_MS, () => ["past its deadline", `${quote(call)}, after ${seconds(takenMs)}`]);
  }
  for (const { library, node, at, home, found } of history.all("client-region")) {
    tally.check(LINE[library], home === found, () => ["it changed region", `${node} was in region ${found}, and not ${home}, at ${seconds(at)}`]);
  }
  for (const update of history.updates.values()) {
    const { call, attempts, answers, tentative } = update;
    if (!call.library) continue;
    const check = (holds, group, explain) => tally.check(LINE[call.library], holds, () => [group, explain()]);
    const [times = 0] = history.timesApplied(update);
    check(times <= 1, "applied twice", () => `${quote(call)} was applied ${times} times`);
    check(times > 0 || !update.confirmed || history.timesApplied(update).length === 0, "confirmed, and not applied", () => quote(update.confirmed));
    if (tentative) check(answers.some(isDecided), "no verdict", () => `${quote(tentative)}, and in the end ${quote(answers.at(-1))}`);
    // A key is repeated only after a doubt, and a refusal would say that the doubt is settled.
    for (const refusal of attempts.filter((it) => it.status === "refused")) {
      check(refusal === call && times === 0, "refused, though it may have been applied", () => `${quote(refusal)}; it was applied ${times} times`);
    }
  }
}

/** A key that a Java client sends again stands before all that the client sent after its first submission. */
function checkPlaces(history, tally, order) {
  const youngest = new Map();
  for (const { call, attempts } of order.entries.map((entry) => history.updates.get(entry)).filter((it) => it?.call.library === "java" && isMulti(it.call))) {
    const ahead = youngest.get(call.node);
    if (attempts.length > 1) tally.check("R32", !(ahead?.place > call.place), () => `${quote(call)} was repeated, and is ordered behind the later ${quote(ahead)}`);
    if (!(ahead?.place > call.place)) youngest.set(call.node, call);
  }
}
