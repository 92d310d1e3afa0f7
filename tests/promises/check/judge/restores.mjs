// Checks backups and restores, which alone may take confirmed updates back.

import { NOT_APPLIED } from "./answers.mjs";
import { actorOf, groupBy, History, isDecided, isMulti, quote } from "./history.mjs";
import { checkLetters } from "./letters.mjs";
import { checkSequence } from "./order.mjs";
import { Tally } from "./tally.mjs";

export function checkRestores(history, tally) {
  for (const { command, sound, succeeded, output } of history.all("operation")) {
    tally.check("R73", sound === succeeded, () => `${command} ${succeeded ? "was not refused" : "failed"}: ${output.replaceAll("\n", "; ")}`);
  }
  const backup = history.all("operation").find((it) => it.command === "backup" && it.succeeded);
  if (!backup) return;
  const loss = history.faults.find((it) => it.kind === "loss");
  if (loss) checkLoss(history, tally, backup, loss);
  const restored = history.all("restored-call").map((it) => ({ ...it, event: "call" }));
  if (restored.length > 0) checkNewCluster(history, new History(restored), tally, backup);
}

/** Each update that was confirmed before the backup began is in the state that the restore left. */
function checkHeld(history, later, tally, backup) {
  for (const update of history.updates.values()) {
    if (!(update.confirmed?.end < backup.from)) continue;
    for (const times of later.timesApplied(update)) tally.check("R73", times === 1, () => ["an update from before the backup", `${quote(update.confirmed)}, and is there ${times} times`]);
  }
  for (const [actor, reads] of groupBy(later.calls.filter((it) => it.final && it.view === "latest"), actorOf)) {
    tally.check("R73", later.orders.has(actor) || later.diaries.has(actor), () => ["an actor could not be read", quote(reads.at(-1))]);
  }
}

/** Only a task, or an update of a multi-instance actor, that was under way during the backup may take another place in the new cluster. */
function goesOn(history, update, actor, backup) {
  if (!update || !history.targetsOf(update).includes(actor) || update.sent > backup.until) return false;
  const { call, answers } = update;
  const ended = call.method !== "launch" && answers.some((it) => isDecided(it) && it.end < backup.from);
  const taken = answers.some((it) => it.event === "call" && it.start < backup.until && !NOT_APPLIED.has(it.status));
  return (call.type === "Errand" || isMulti(call)) && taken && !ended;
}

function checkNewCluster(history, restored, tally, backup) {
  checkHeld(history, restored, tally, backup);
  for (const [actor, { entries }] of restored.orders) {
    const old = history.orders.get(actor);
    if (!old) continue;
    const parting = entries.findIndex((entry, i) => entry !== old.entries[i]);
    const stray = entries.find((entry, i) => parting >= 0 && i >= parting && (entries.indexOf(entry) < i || !goesOn(history, history.updates.get(entry), actor, backup)));
    tally.check("R73", stray === undefined, () => ["a state that never was", `${actor} leaves its old list after ${parting} entries, and has update ${stray} behind them`]);
  }
  // What goes on keeps the order of its region and of its socket. That between regions is settled anew.
  const sequences = new Tally();
  for (const [actor, order] of restored.orders) checkSequence(history, sequences, actor, order);
  sequences.lines.delete("R1.b");
  tally.absorb("R73", sequences, "in the new cluster");
  for (const update of restored.updates.values()) {
    const first = history.updates.get(update.number)?.confirmed;
    const same = update.confirmed && (!first || JSON.stringify(first.result) === JSON.stringify(update.confirmed.result));
    tally.check("R73", same, () => ["a call in the new cluster", `${quote(update.answers.at(-1))}${first ? `, after ${quote(first)}` : ""}`]);
  }
  const letters = new Tally();
  checkLetters(restored, letters);
  tally.absorb("R73", letters, "in the new cluster");
}

function checkLoss(history, tally, backup, loss) {
  checkHeld(history, history, tally, backup);
  // A board stays with the region that used it first, and no other region calls a home ledger.
  const elsewhere = new Set([...groupBy(history.calls, actorOf)].filter(([actor, calls]) => {
    const [first, second] = calls.sort((a, b) => a.start - b.start);
    const stays = first.type === "Board" ? first.status === "confirmed" && first.update && !(second?.start < first.end) : actor.startsWith("Ledger/home-");
    return stays && !loss.regions.includes(first.region);
  }).map(([actor]) => actor));

  for (const update of history.updates.values()) {
    const repeat = update.attempts.find((it) => it.status === "confirmed" && it.start > loss.off);
    for (const actor of history.targetsOf(update).filter((it) => history.orders.has(it))) {
      const times = history.orders.get(actor).positionsOf(update.number).length;
      tally.check("R74", times <= 1, () => ["applied twice", `${quote(update.call)} is ${times} times in ${actor}`]);
      if (repeat) tally.check("R74", times > 0, () => ["confirmed after the restore", `${quote(repeat)}, but ${actor} lacks it`]);
      if (update.confirmed && elsewhere.has(actor)) tally.check("R74", times > 0, () => ["an actor elsewhere", `${quote(update.confirmed)}, but ${actor} lacks it`]);
    }
  }
}

/** If a region was lost, the other checks get only the actors that it cannot have held. */
export function spared(events) {
  const loss = events.find((it) => it.kind === "loss");
  return loss ? events.filter((it) => !it.type || (it.key.startsWith("home-") && !loss.regions.includes(it.key.split("-")[1]))) : events;
}
