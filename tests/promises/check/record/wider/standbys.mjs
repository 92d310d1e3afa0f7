// A region is destroyed and promoted, and a region loses its standby.

import fs from "node:fs";
import { anyOf, between, sample, wait } from "../tools.mjs";
import { demand, settleIn } from "./duties.mjs";
import { keepDoing } from "./ordeals.mjs";

/**
 * @typedef {import("./duties.mjs").Stage} Stage
 * @typedef {{ name: string, label: string, nodes: { name: string, dataDir: string }[] }} Region
 */

/**
 * Kills the region's nodes in one instant, deletes their disks, and promotes it. Marked and ordinary updates are under way as it dies.
 * @type {(stage: Stage, region: Region, meanwhile?: () => Promise<unknown>) => Promise<void>}
 */
async function destroyAndPromote(stage, region, meanwhile) {
  const { cluster, faults, ordeals, recorder } = stage;
  const keys = await settleIn(stage, region, "Ledger", "vault", 8);
  const players = await settleIn(stage, region, "Ledger", "player", 8);
  const seconds = between(3, 5);
  const purchases = keepDoing(seconds + 0.3, 60, () => {
    ordeals.attempt(region, "Ledger", anyOf(keys), "appendSurviving");
    for (const key of sample(players, 3)) ordeals.attempt(region, "Ledger", key, "append");
  });
  await wait(seconds);
  const nodes = region.nodes.map((node) => node.name);
  const loss = await faults.begin("loss", { nodes, regions: [region.label] }, () => {
    const from = recorder.now();
    for (const name of nodes) cluster.signal(name, "SIGKILL");
    recorder.write({ event: "destroyed", region: region.label, from, until: recorder.now() });
  });
  await purchases;
  for (const node of region.nodes) fs.rmSync(node.dataDir, { recursive: true, force: true, maxRetries: 5 });
  await meanwhile?.();
  const promotion = cluster.tern("promote", region.name).then(() => cluster.follow(region));
  await Promise.all([promotion, ...cluster.regions.map((it) => demand(stage, "R103", 60, it, keys))]);
  await loss.end();
}

/** Any one of three regions is destroyed. */
export const destroyed = {
  options: ["--standby", "--groups", 2],
  scale: 0.5,

  during: (/** @type {Stage} */ stage) => destroyAndPromote(stage, anyOf(stage.cluster.regions)),
};

/** Virginia, which is nearest to both others, is cut off. Then its store stalls, and oregon is destroyed while the spare holds its tail. */
export const spared = {
  options: ["--standby"],
  scale: 0.3,

  async during(/** @type {Stage} */ stage) {
    const { cluster, faults } = stage;
    const [oregon, frankfurt] = [cluster.region("oregon"), cluster.region("frankfurt")];
    const local = await settleIn(stage, oregon, "Ledger", "local", 4);
    const moving = await settleIn(stage, oregon, "Ledger", "moving", 4);
    const goesOn = (/** @type {Region} */ puller) => Promise.all([demand(stage, "R104", 0.5, oregon, local), demand(stage, "R104", 5, puller, moving, { move: "here" })]);

    const cut = await faults.cut(["virginia"]);
    await goesOn(frankfurt);
    await cut.last(3);
    await wait(10);
    const stall = await faults.stallStore("virginia");
    await goesOn(oregon);
    await destroyAndPromote(stage, oregon, stall.end);
  },
};
