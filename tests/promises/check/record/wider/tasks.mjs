// Tasks that sleep, work outside and have no caller, through faults and through a backup.

import { inTurn, lasting } from "../machines/steps.mjs";
import { followTasks } from "../tasks.mjs";
import { anyOf, chance, skewed, wait } from "../tools.mjs";
import { backupIn, operate, restoredCaller } from "./backups.mjs";
import { together } from "./ordeals.mjs";

/** @typedef {import("./duties.mjs").Stage} Stage */

const LISTS = 12;
const TASKS_A_SECOND = 20;

/**
 * Starts trades and tasks of each kind in every region, until the work is done.
 * @type {(stage: Stage, work: () => Promise<unknown>) => Promise<void>}
 */
async function amidTasks({ cluster, load, updates }, work) {
  const start = () => {
    const region = anyOf(cluster.regions);
    const method = anyOf(["run", "runSlowly", "launch", "trade"]);
    const i = skewed(LISTS - 1);
    const [first, last] = [i, i + 1].map((it) => load.use(region, "Ledger", `stock-${it}`).key);
    const keys = method === "trade" ? [first, last] : [first, load.use(region, "Board", `stock-${skewed(LISTS)}`).key, last];
    const tag = method === "runSlowly" ? "sleeper" : undefined;
    const args = (/** @type {number} */ number) => [number, ...keys];
    updates.submit(region, { type: "Errand", key: `${method}-${skewed(24)}`, method, args, tag, move: chance(0.05) ? "here" : undefined });
  };
  const timer = setInterval(start, 1000 / TASKS_A_SECOND);
  try {
    await wait(4);
    await work();
  } finally {
    clearInterval(timer);
  }
}

const ordeal = inTurn(
  ({ faults }) => together([lasting(faults.kill("virginia-1"), 1), lasting(faults.pause("oregon-2"), 3), lasting(faults.powerLoss("frankfurt-3"), 1)]),
  ({ faults }) => lasting(faults.cut(["frankfurt"]), 5),
  ({ faults }) => lasting(faults.powerLossOf("oregon"), 1),
);

/** Their hosts die, are paused and are cut off, and a region loses power. */
export const sleepers = {
  ...ordeal,
  scale: 0.2,
  slowTasks: true,
  during: (/** @type {Stage} */ stage) => amidTasks(stage, () => ordeal.during(stage)),
};

/** A backup is taken amid them as a host dies, and a new cluster is founded from it. */
export const snapshot = {
  scale: 0.2,
  slowTasks: true,

  async during(/** @type {Stage} */ stage) {
    const { cluster, faults } = stage;
    const backUp = () => operate(stage, "backup", true, () => cluster.tern("backup", "--to", backupIn(stage, "amid")));
    await amidTasks(stage, () => wait(8).then(() => together([backUp(), wait(1.5).then(() => lasting(faults.kill("frankfurt-2"), 1))])));
  },

  /** @param {Stage & { newCluster: (...options: string[]) => Promise<Stage["cluster"]>, readBack: (cluster: Stage["cluster"], caller: Stage["caller"]) => Promise<void> }} stage */
  async afterwards(stage) {
    const cluster = await stage.newCluster("--restore", backupIn(stage, "amid"));
    await followTasks({ ...stage, cluster }, "R119");
    await stage.readBack(cluster, restoredCaller(stage));
  },
};
