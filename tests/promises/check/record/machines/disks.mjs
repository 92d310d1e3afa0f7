// Disks that are damaged, rot, fill up or stall.

import { randomBytes, randomUUID } from "node:crypto";
import { request } from "../caller.mjs";
import { wait } from "../tools.mjs";
import { range, together } from "../wider/ordeals.mjs";
import { flipBits, flipOneBit, truncate } from "./damage.mjs";
import { byCommand, damage, diskOf, expectWithin, inside, inTurn, lasting } from "./steps.mjs";

/** @typedef {import("./steps.mjs").Stage} Stage */

const ALL_FILES = { smallFilesToo: true };

/** Files are cut short, or have bits flipped. In the end a damaged node makes a majority with one that is behind. */
export const damaged = {
  scale: 0.5,
  ...inTurn(
    (stage) => together([lasting(damage(stage, "oregon-2", truncate), 2), lasting(damage(stage, "frankfurt-1", flipBits), 2)]),
    (stage) => together([
      lasting(damage(stage, "virginia-1", (disk) => truncate(disk, ALL_FILES)), 2),
      lasting(damage(stage, "frankfurt-2", (disk) => flipBits(disk, ALL_FILES)), 2),
    ]),
    async (stage) => {
      const behind = await stage.faults.kill("frankfurt-3");
      await wait(6);
      const [whole, forgetful] = await Promise.all([stage.faults.kill("frankfurt-1"), damage(stage, "frankfurt-2", truncate)]);
      await together([behind.end(), forgetful.end()]);
      await whole.last(10);
    },
  ),
};

/** A bit flips under a node that runs. The scrub must mend it, and that disk then stands in for one that is emptied. */
export const rot = {
  regions: 1,
  scale: 0.5,
  ...inTurn(
    // A pass begins a minute after a replica opens, unless it opens blank.
    ({ faults }) => lasting(faults.kill("virginia-3"), 0),
    async (stage) => {
      const nodes = ["virginia-3"];
      const flip = () => flipOneBit(`${stage.cluster.node("virginia-3").dataDir}/store/shards-0`, 0.5);
      const mended = () => diskOf(stage, "virginia-3").then((disk) => disk && disk.repairs + disk.rebuilds > 0);
      await wait(8);
      await inside(stage.faults.begin("rot", { nodes, regions: undefined }, flip), () => expectWithin(90, "the scrub mends virginia-3", mended));
    },
    ({ faults }) => lasting(faults.emptyDisk("virginia-1"), 1),
  ),
};

/** A log has room set aside, so a full disk hurts only once that is used up. These calls are not recorded. */
function useUpLog(/** @type {Stage} */ stage, /** @type {string} */ full, /** @type {string} */ through) {
  const ballast = { body: JSON.stringify([0, 200_000, randomBytes(100_000).toString("hex")]), patienceMs: 3000 };
  return expectWithin(40, `the full disk of ${full} fails its replica`, async () => {
    for (const _ of range(5)) await request(stage.cluster.node(through), "POST", `/v1/actors/Ledger/ballast-${randomUUID()}/appendAndKeep`, ballast);
    return ((await diskOf(stage, full))?.failures ?? 0) > 0;
  });
}

/** A full disk fails its replica, and the status must say so. Beside it a node restarts, and then a second disk fills. Then one disk stalls. */
export const failing = {
  regions: 2,
  scale: 0.5,
  ...inTurn(
    (stage) => inside(stage.faults.fillDisks("oregon-1"), async () => {
      await useUpLog(stage, "oregon-1", "oregon-2");
      const told = () => stage.cluster.tern("status").then(() => false, (error) => /exited with 3/.test(error.message) && error.cause.includes("TernDiskFailing"));
      await expectWithin(40, "tern status names the failing disk", told);
      await lasting(stage.faults.kill("oregon-2"), 1);
      await wait(5);
      await inside(stage.faults.fillDisks("oregon-2"), () => wait(30));
    }),
    (stage) => lasting(byCommand(stage, "slow-disks", { nodes: ["virginia-1"] }, "slow-disk virginia-1 3000", "slow-disk virginia-1 0"), 12),
  ),
};
