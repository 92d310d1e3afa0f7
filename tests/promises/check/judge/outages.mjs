// Says for how long each kind of call failed under each pair of faults, and checks the backups among them.

import { isServed } from "./history.mjs";

/**
 * @typedef {import("./history.mjs").History} History
 * @typedef {{ faults: string[], backups: string[], from: number, mended: number, until: number }} Pair
 * @typedef {{ probe?: string, node: string, start: number, end: number }} Call
 */

const PROBES = { own: "its own actors", tentative: "tentative updates", far: "frankfurt's actors", new: "new names" };

export const OUTAGE_HEADINGS = ["faults", "lasted", ...Object.values(PROBES), "backup", "cores saturated"];

/** A row for each pair, under those headings. @type {(history: History) => string[][]} */
export function outagesOf(history) {
  // A call that its own node took down with it says nothing of the region.
  const wentDown = (/** @type {Call} */ call) => history.faultsIn(call.start, call.end).some((/** @type {{ nodes: string[] }} */ it) => it.nodes.includes(call.node));
  /** @type {Call[]} */
  const failed = history.calls.filter((/** @type {Call} */ it) => it.probe && !isServed(it) && !wentDown(it));
  return history.all("pair").map((/** @type {Pair} */ { faults, backups, from, mended, until }) => {
    const during = failed.filter(({ start }) => from <= start && start < until);
    const badSeconds = Object.keys(PROBES).map((probe) => new Set(during.filter((it) => it.probe === probe).map(({ start }) => Math.floor((start - from) / 1000))).size);
    const saturated = history.all("machine").filter((/** @type {{ at: number, busy: number }} */ { at, busy }) => from < at && at < until && busy >= 90);
    return [faults.join(" + "), Math.round((mended - from) / 1000), ...badSeconds, backups.map((it) => it.split(":")[0]).join(", "), saturated.length].map(String);
  });
}

/** A backup may lack only a region that is down or out of reach. @type {(history: History, tally: import("./tally.mjs").Tally) => void} */
export function checkPairedBackups(history, tally) {
  for (const { faults, backups } of /** @type {Pair[]} */ (history.all("pair"))) {
    const due = faults.includes("region") ? "lacks oregon" : "whole";
    for (const backup of backups) tally.check("R116", backup.startsWith(due), () => ["a backup", `with ${faults.join(" and ")}, a backup ${backup}`]);
  }
}
