// Regions that are given nodes until their stores add groups, and that then lose two nodes at once.

import fs from "node:fs";
import path from "node:path";
import { request } from "../caller.mjs";
import { wait } from "../tools.mjs";
import { range, together } from "../wider/ordeals.mjs";
import { changeNodes, expectWithin, inTurn, lasting, nodesOf } from "./steps.mjs";

/** @typedef {import("./steps.mjs").Stage} Stage */

/** @type {(stage: Stage, region: string) => Promise<void>} */
async function growToSix(stage, region) {
  for (const _ of range(3)) await changeNodes(stage, region, "add-node", region);
  const groups = async () => (await request(stage.cluster.node(`${region}-1`), "GET", "/v1/cluster")).storeGroups?.[region];
  await expectWithin(60, `${region} has two store groups`, async () => (await groups()) === 2);
}

/** @type {(stage: Stage, region: string) => Promise<void>} */
function shardsHaveMoved(stage, region) {
  const logOf = (/** @type {string} */ node) => fs.readFileSync(path.join(stage.cluster.node(node).dataDir, "../node.log"), "utf8");
  return expectWithin(60, `shards move in ${region}`, async () => nodesOf(stage, region).some((node) => logOf(node).includes("shards have moved out of")));
}

/** One region grows in peace. The founders of the other lose power in turn as its shards move. */
export const growth = {
  regions: 2,
  scale: 0.4,
  ...inTurn(
    async (stage) => {
      const from = stage.recorder.now();
      await growToSix(stage, "virginia");
      await shardsHaveMoved(stage, "virginia");
      stage.recorder.write({ event: "growth", from, until: stage.recorder.now() });
    },
    async (stage) => {
      await growToSix(stage, "oregon");
      for (const node of ["oregon-1", "oregon-2", "oregon-3"]) await lasting(stage.faults.powerLoss(node), 0).then(() => wait(1));
      await shardsHaveMoved(stage, "oregon");
    },
    ({ faults }) => together([lasting(faults.powerLoss("virginia-1", "virginia-4"), 5), lasting(faults.pause("oregon-2", "oregon-5"), 5)]),
    ({ faults }) => lasting(faults.powerLossOf("virginia"), 1),
  ),
};
