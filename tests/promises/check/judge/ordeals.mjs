// Checks large values, bad code and bad players, and what they cost everybody else.

import { fingerprint } from "../digest.mjs";
import { actorOf, isServed, quote, seconds } from "./history.mjs";

/** As in service.mjs: so long after a fault, the cluster must serve again. */
const RECOVERY_MS = 8000;
const SOUND_CHORES = new Set([undefined, "NOTHING", "COMPUTE"]);
/** As in actors/wider/Chore.java. */
const SECRET = "swordfish";
const TRESPASSERS = { stranger: "R80", player: "R81", expired: "R82" };
/** The default of `limits.subject_calls`, and what a client that has been quiet may use at once. */
const [RATE, BURST] = [60, 50];

export function checkOrdeals(history, tally) {
  for (const ordeal of history.all("ordeal")) checkBystanders(history, tally, ordeal);
  for (const read of history.all("texts")) checkTexts(history, tally, read);
  for (const update of history.updates.values()) checkUpdate(history, tally, update);
  for (const { who, what, code, reason } of history.all("trespass")) {
    if (code === undefined || code === 429 || code >= 500) tally.note(TRESPASSERS[who], `not judged: ${what} got ${code ?? reason}`);
    else tally.check(TRESPASSERS[who], code >= 400 && code !== 409, () => `${who}: ${what} got ${code}`);
  }
  for (const { who, from, until, served, weight, connections } of history.all("rate")) {
    // Each connection's last request may be served on credit.
    const allowed = (RATE * (until - from)) / 1000 + BURST + connections * weight;
    tally.check("R83", served * weight <= allowed, () => ["past the rate", `${who}: ${served} calls that count as ${weight} each, in ${seconds(until - from)}`]);
  }
}

/** Bystanders are the calls of the steady load, if no fault touches them. A cut touches only those that need another region. */
function checkBystanders(history, tally, { line, name, from, until, ended }) {
  tally.check(line, ended.length === 0, () => [name, `${ended.join(" and ")} ended during ${name}`]);
  const isLocal = (call) => call.tag === "home" || (/^shared/.test(call.key) && call.type === "Board" && (call.view === "tentative" || call.wait === "tentative"));
  const untouched = (call) => (isLocal(call)
    ? history.faultsIn(call.start - RECOVERY_MS, call.end, call.region).every((it) => it.kind === "cut")
    : call.tag === undefined && history.faultsIn(call.start - RECOVERY_MS, call.end).length === 0);
  const bystanders = history.calls.filter((it) => from <= it.start && it.start <= until && !it.wrong && untouched(it));
  tally.checkShare(line, bystanders.length, bystanders.filter((it) => !isServed(it)), 0.01, (call) => [`bystanders of ${name}`, quote(call)]);
}

function checkTexts(history, tally, read) {
  if (!tally.check("R27", read.texts !== undefined, () => `the texts of ${actorOf(read)} cannot be read: ${read.status} "${read.reason}"`)) return;
  for (const { call, confirmed, number } of history.updates.values()) {
    if (actorOf(call) !== actorOf(read) || call.text === undefined || !(confirmed?.end < read.at)) continue;
    const sent = call.text.repeat(call.times ?? 1).slice(0, call.args[1]);
    tally.check("R1.a", read.texts[number] === fingerprint(sent), () => ["other text is stored", `${quote(confirmed)}, but not with ${JSON.stringify(sent.slice(0, 20))}`]);
  }
}

function checkUpdate(history, tally, update) {
  const { call, answers, confirmed, rejected } = update;
  const last = answers.at(-1);
  const applied = () => history.timesApplied(update).some((count) => count > 0);
  if (call.tag === "largest") tally.check("R27", confirmed !== undefined, () => `within the limits, but ${quote(last)}`);
  if (call.tag === "overfilling") tally.check("R27", (rejected !== undefined || last.status === "invalid") && !applied(), () => `it overfills its actor, but ${quote(last)}`);
  if (call.tag === "shared-key" && confirmed) tally.check("R81", applied(), () => `${quote(confirmed)} was taken for a repeat of another player's call`);
  if (call.tag === "honest") tally.check("R76", call.status !== "invalid" && (!rejected || rejected.lost), () => `an honest player's ${quote(rejected ?? call)}`);
  if (call.tag === "banned" && call.status === "invalid") tally.check("R76", confirmed !== undefined, () => `after the release, ${quote(last)}`);
  if (SOUND_CHORES.has(call.chore)) return;
  tally.check("R75", !confirmed && !applied() && (rejected !== undefined || !update.tentative), () => `it does ${call.chore}, and ${quote(last)}`);
  if (call.chore !== "THROW") return;
  for (const answer of answers.filter(isServed)) tally.check("R77", !JSON.stringify(answer).includes(SECRET), () => `${quote(answer)} has the exception's text`);
}
